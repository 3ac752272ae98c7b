package knownissuetest

// probeReadiness returns the HTTP status of /readyz, or 0 if the request fails.
func (f *fixture) probeReadiness(index int) int {
	response, err := f.newHTTPClient().Get("http://" + f.GetAddress(index) + "/readyz")
	if err != nil {
		f.t.Error(err)
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

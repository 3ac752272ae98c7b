package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func getResponse(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	ServeFile(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestEveryFileHasATypeAndThePolicy(t *testing.T) {
	entries, err := files.ReadDir("static")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		response := getResponse(Path + entry.Name())
		if header := response.Header(); response.Code != http.StatusOK || header.Get("Content-Type") == "" || header.Get("Content-Security-Policy") == "" {
			t.Errorf("%s has status %d and header %v", entry.Name(), response.Code, header)
		}
	}
}

func TestRouting(t *testing.T) {
	for path, expected := range map[string]int{
		"/console": http.StatusMovedPermanently, "/console/": http.StatusOK,
		"/console/absent.js": http.StatusNotFound, "/console/../console.go": http.StatusNotFound, "/console/.": http.StatusNotFound,
	} {
		if actual := getResponse(path).Code; actual != expected {
			t.Errorf("%s has status %d, expected %d", path, actual, expected)
		}
	}
	if IsFileRequest(httptest.NewRequest(http.MethodGet, "/consoles", nil)) || IsFileRequest(httptest.NewRequest(http.MethodPost, Path, nil)) {
		t.Error("IsFileRequest accepts another path or method")
	}
}

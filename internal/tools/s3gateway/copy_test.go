package s3gateway

import "testing"

func FuzzParseCopySource(f *testing.F) {
	for _, key := range []string{"doc?versionId=null", "a b+c%2F", "/leading", "%"} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		isValid := validateObjectName("acme", key) == nil
		for _, suffix := range []string{"", "?versionId=null"} {
			if parsed, _, err := parseCopySource("acme/" + escapeURLText(key) + suffix); (err == nil) != isValid || isValid && parsed != "acme/"+key {
				t.Fatalf("key %q with suffix %q was parsed as %q with error %v", key, suffix, parsed, err)
			}
		}
	})
}

//go:build linux

package main

import (
	"strings"
	"testing"
	"time"
)

func TestUnknownS3PutTakesEffectOnceBetweenReads(t *testing.T) {
	// "?a" is a put without a response, "+a" an acknowledged one, and "=ba" a listing of b and the older a.
	for steps, isViolation := range map[string]bool{
		"?a = +b =ba":       false,
		"?a = +b =ab":       false,
		"?a = +b =b =ab":    false,
		"?a = +b =b =ba":    true,
		"?a = +b =a":        true,
		"?a =a +b =aba":     true,
		"?a = +b =ba =aba":  true,
		"+b ?a =ba":         true,
		"+b =b ?a =b +c =c": true,
	} {
		var records []*Record
		for index, step := range strings.Fields(steps) {
			record := &Record{Kind: kindS3Version, Label: "put", Status: statusOK, Start: time.Duration(index), End: time.Duration(index + 1)}
			for _, name := range step[1:] {
				record.S3Versions = append(record.S3Versions, S3Version{ETag: string(name)})
			}
			switch step[0] {
			case '?':
				record.Status = statusUnknown
			case '=':
				record.Label = "list"
			}
			records = append(records, record)
		}
		c := checkHistory([]*Record{{Kind: kindRun, Run: &RunSettings{}}})
		if c.checkS3Versions(records); (len(c.violations["s3_versions"]) > 0) != isViolation {
			t.Errorf("the steps %q have the violations %q, expected one: %t", steps, c.violations["s3_versions"], isViolation)
		}
	}
}

package cli

import (
	"fmt"
	"path"
	"strings"
	"testing"
)

func TestSearchFilterFlags(t *testing.T) {
	prefix := getNamespace(t) + "/"
	runCommandWithInput(t, "a,b", "put", prefix+"table", "-", "--content-type", "text/csv; charset=utf-8", "--metadata", "owner=ann").requireExitCode(0)
	runCommandWithInput(t, "report", "put", prefix+"verbose", "-", "--metadata", "owner=ann", "--metadata", "note="+strings.Repeat("x", 500)).requireExitCode(0)
	search := []string{"search", "prefix", prefix, "--min-version", fmt.Sprint(putText(t, prefix+"zero", ""))}
	for flags, expected := range map[string]string{
		"--content-type image/*,text/csv":       "table",
		"--metadata owner=ann":                  "table verbose",
		"--metadata owner=ann --min-size 4":     "verbose",
		"--max-size 0 --sort newest":            "zero",
		"--modified-since 7d --max-size 1KiB":   "table verbose zero",
		"--modified-before 2001-01-01":          "",
		"--modified-since 9000-01-01T00:00:00Z": "",
	} {
		var names []string
		for line := range strings.Lines(runCommand(t, append(search, strings.Fields(flags)...)...).requireExitCode(0).stdout) {
			names = append(names, path.Base(strings.TrimSpace(line)))
		}
		requireEqual(t, "hits with "+flags, strings.Join(names, " "), expected)
	}
	for _, flag := range []string{"--sort=size", "--max-size=-1", "--modified-since=yesterday", "--modified-before=", "--metadata=owner"} {
		name, _, _ := strings.Cut(flag, "=")
		requireContains(t, runCommand(t, append(search, flag)...).requireExitCode(2).stderr, name)
	}
	runCommand(t, append(search, "--json", "--content-type=pdf")...).requireError(4, "invalid_argument", "application/pdf")
}

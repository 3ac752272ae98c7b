package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestErrorsNameTheNextStep(t *testing.T) {
	t.Parallel()
	prefix, directory := getNamespace(t)+"/", t.TempDir()
	putText(t, prefix+"cafe\u0301", "")
	putText(t, prefix+"link/file", "")
	writeTree(t, directory, map[string]string{"file": ""})
	requireNoError(t, os.Symlink(t.TempDir(), filepath.Join(directory, "link")))
	for expectedText, args := range map[string][]string{
		"It is a directory":             {"get", getNamespace(t)},
		"another Unicode normalization": {"stat", prefix + "caf\u00e9"},
		"`quire ls " + prefix + "`":     {"get", prefix + "absent"},
		"`quire put KEY FILE`":          {"import", filepath.Join(directory, "file"), prefix},
		"directory comes first":         {"import", prefix, directory},
		"key comes first":               {"put", filepath.Join(directory, "file"), prefix + "key"},
		`"link" is a symbolic link`:     {"export", prefix, directory},
		`has the path segment "."`:      {"import", t.TempDir(), "./" + prefix},
	} {
		requireContains(t, runCommand(t, args...).stderr, expectedText)
	}
}

func TestTransactionNamesTheCauseOfAMalformedRequest(t *testing.T) {
	t.Parallel()
	for request, expectedMessage := range map[string]string{
		`{"writes": [],}`:                  "trailing comma",
		`{“writes”: []}`:                   "straight double quote",
		"// comment\n{}":                   "comments",
		"```json\n{}\n```":                 "Markdown",
		"{\u00a0}":                         "U+00A0",
		"{\x00}\x00":                       "UTF-16",
		"{}\n{}":                           "second request",
		`{"writes": [`:                     "brace is missing",
		"{\"id\": \"a\nb\"}":               "line break",
		`{"writes": [{"file": "C:\Users"}`: "backslash",
	} {
		runCommandWithInput(t, request, "txn", "--json").requireError(4, "invalid_argument", expectedMessage)
	}
	for file, expectedMessage := range map[string]string{`docs\new.txt`: "backslash", "~/absent": "not expanded"} {
		request := `{"writes": [{"op": "put", "key": "key", "file": "` + file + `"}]}`
		runCommandWithInput(t, request, "txn", "--json").requireError(1, "io_error", expectedMessage)
	}
}

func TestTransactionReadsARequestFile(t *testing.T) {
	t.Parallel()
	directory, key := t.TempDir(), getNamespace(t)
	writeTree(t, directory, map[string]string{"request.json": `{"writes": [{"op": "put", "key": "` + key + `", "text": "body"}]}`})
	runJSON(t, "txn", filepath.Join(directory, "request.json"))
	requireEqual(t, "body", getText(t, key), "body")
}

package cli

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type searchOutput struct {
	Version uint64 `json:"version"`
	Total   int    `json:"total"`
	Hits    []struct {
		Key     string `json:"key"`
		Snippet string `json:"snippet"`
	} `json:"hits"`
}

func decodeOutput[Output any](t *testing.T, args ...string) (output Output) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, args...).requireExitCode(0).stdout), &output))
	return output
}

func TestSearchCommands(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"a/budget.txt", "The annual\nbudget \x1b31m")
	putText(t, prefix+"b/c/budget.txt", "Бюджет")
	version := putText(t, prefix+"plan.txt", "budget plan")
	minVersion := fmt.Sprint("--min-version=", version)
	for _, test := range []struct {
		args          []string
		expectedTotal int
		expectedKeys  string
	}{
		{[]string{"path", prefix + "**/budget.*"}, 2, "a/budget.txt b/c/budget.txt"},
		{[]string{"path", "**.txt", "--prefix", prefix + "b/"}, 1, "b/c/budget.txt"},
		{[]string{"prefix", prefix, "--limit", "2"}, 3, "a/budget.txt b/c/budget.txt"},
		{[]string{"prefix", prefix, "--limit", "0"}, 3, ""},
		{[]string{"prefix", prefix, "--limit", "1", "--all"}, 3, "a/budget.txt b/c/budget.txt plan.txt"},
		{[]string{"text", "budget", "--prefix", prefix}, 3, "a/budget.txt plan.txt b/c/budget.txt"},
		{[]string{"text", "БЮДЖЕТ", "--prefix", prefix}, 1, "b/c/budget.txt"},
		{[]string{"text", "absent", "--prefix", prefix}, 0, ""},
	} {
		output := decodeOutput[searchOutput](t, slices.Concat([]string{"search"}, test.args, []string{minVersion, "--json"})...)
		var keys []string
		for _, hit := range output.Hits {
			keys = append(keys, strings.TrimPrefix(hit.Key, prefix))
		}
		if output.Version < version || output.Total != test.expectedTotal || output.Hits == nil || strings.Join(keys, " ") != test.expectedKeys {
			t.Errorf("search %q printed %+v, expected a total of %d and keys %q", test.args, output, test.expectedTotal, test.expectedKeys)
		}
	}
	result := runCommand(t, "search", "text", "annual", "--prefix", prefix, minVersion).requireExitCode(0)
	requireContains(t, result.stdout, prefix+"a/budget.txt\n", "The [annual] budget")
	requireContains(t, result.stderr, "1 object", "at version")
	requireEqual(t, "output has an escape character", strings.Contains(result.stdout, "\x1b"), false)

	runCommand(t, "search", "text", "(budget", "--json").requireError(exitRefused, "invalid_argument", "position")
	runCommand(t, "search", "prefix", prefix, "--min-version", "1000000000000", "--json").requireError(exitRefused, "invalid_argument", "future")
	runCommand(t, "search", "path", "*", "--limit", "-1", "--json").requireError(exitUsage, "usage", "--limit")
}

func TestUnindexedObjectsAreReported(t *testing.T) {
	prefix := getNamespace(t) + "/"
	minVersion := fmt.Sprint("--min-version=", putText(t, prefix+"plan.rtf", `{\rtf1 budget`))
	requireContains(t, runCommand(t, "search", "text", "budget", "--prefix", prefix, minVersion).requireExitCode(0).stderr, "1 object in scope searched by name only (damaged: 1)")
	requireContains(t, runCommand(t, "search", "text", "budget", "--prefix", prefix, "--json").requireExitCode(0).stdout, `"unindexed":1,"unindexed_by_reason":{"damaged":1},"hits":[`)
	requireContains(t, runCommand(t, "stat", prefix+"plan.rtf").requireExitCode(0).stdout, "Text index:", "damaged")
	requireContains(t, runCommand(t, "stat", prefix+"plan.rtf", "--json").requireExitCode(0).stdout, `"text_index":"damaged"`)
}

func TestIndexCommands(t *testing.T) {
	prefix := getNamespace(t) + "/"
	version := fmt.Sprint(putText(t, prefix+"a", "word"))
	for _, action := range []string{"drop", "rebuild"} {
		runJSON(t, "index", action)
		output := decodeOutput[searchOutput](t, "search", "text", "word", "--prefix", prefix, "--min-version", version, "--snippets", "--json")
		requireEqual(t, "snippet", output.Hits[0].Snippet, "word")
	}
	requireContains(t, runCommand(t, "index", "status", "--json").requireExitCode(0).stdout, `"partitions":[{`, `"stamp":[{"shard":`)
	requireContains(t, runCommand(t, "index", "status").requireExitCode(0).stdout, "GENERATION", "STAMP")
}

func TestWatchPrintsOneLinePerTransaction(t *testing.T) {
	prefix := getNamespace(t) + "/"
	from := putText(t, prefix+"a", "body")
	putText(t, getNamespace(t)+"-outside", "")
	moveVersion := runJSON(t, "mv", prefix+"a", prefix+"b").Version
	deleteVersion := runJSON(t, "rm", prefix+"b").Version
	output := runCommand(t, "watch", prefix, "--from", fmt.Sprint(from), "--count", "2").requireExitCode(0).stdout
	timeAndPrincipal := regexp.MustCompile(`"time":"[-0-9T:.]+Z","principal":"root",`)
	requireEqual(t, "lines with a time and a principal", len(timeAndPrincipal.FindAllString(output, -1)), 2)
	lines := strings.Split(timeAndPrincipal.ReplaceAllString(output, ""), "\n")
	requireEqual(t, "line count", len(lines), 3)
	requireContains(t, lines[0], fmt.Sprintf(`{"version":%d,"changes":[{"op":"delete","key":"%sa"},{"op":"put","key":"%[2]sb","size":4,`, moveVersion, prefix))
	requireEqual(t, "second line", lines[1], fmt.Sprintf(`{"version":%d,"changes":[{"op":"delete","key":"%sb"}]}`, deleteVersion, prefix))
	runCommand(t, "watch", prefix, "--from", "1000000000000", "--json").requireError(exitRefused, "invalid_argument", "future")
}

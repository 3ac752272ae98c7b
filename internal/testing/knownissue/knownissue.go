package knownissue

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	modeVariable   = "QUIRE_KNOWN_ISSUES"
	reportVariable = "QUIRE_KNOWN_ISSUES_REPORT"
	bodyTimeout    = 5 * time.Minute

	resultExpectedFailure = "fails as expected"
	resultOtherFailure    = "fails with another message"
	resultPass            = "PASSES: if its bug is fixed, remove ExpectFailure and what docs/ says about it"
)

var panicPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// ExpectFailure must be the first statement of a top-level test. It runs the test in a child process, expects
// it to fail with expectedMessage in its output, and skips it in this process. Any other result of the child fails
// the test. With -short it only skips.
func ExpectFailure(t *testing.T, expectedMessage string) {
	t.Helper()
	if os.Getenv(modeVariable) == "run" {
		return
	}
	if testing.Short() {
		t.Skip("known issues do not run with -short")
	}
	command := exec.Command(os.Args[0], "-test.run=^"+regexp.QuoteMeta(t.Name())+"$", "-test.timeout="+bodyTimeout.String())
	command.Env, command.WaitDelay = append(os.Environ(), modeVariable+"=run"), time.Second
	output, err := command.CombinedOutput()
	result := resultOtherFailure
	if err == nil {
		result = resultPass
	} else if strings.Contains(string(output), expectedMessage) && !hasOtherPanic(string(output), expectedMessage) {
		result = resultExpectedFailure
	}
	appendReport(t, result)
	if result != resultExpectedFailure {
		t.Fatalf("the test %s; expected a failure with %q. Its output:\n%s", result, expectedMessage, output)
	}
	t.Skip("known issue: the test " + result)
}

// hasOtherPanic reports whether output has a panic, such as that of bodyTimeout, whose first line lacks expectedMessage.
func hasOtherPanic(output, expectedMessage string) bool {
	line := panicPattern.FindString(output)
	return line != "" && !strings.Contains(line, expectedMessage)
}

func appendReport(t *testing.T, result string) {
	path := os.Getenv(reportVariable)
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := fmt.Fprintf(file, "%s %s\n", t.Name(), result); err != nil {
		t.Fatal(err)
	}
}

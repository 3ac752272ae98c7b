package knownissue

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const behaviorVariable = "QUIRE_TEST_SUBJECT_BEHAVIOR"

func TestSubject(t *testing.T) {
	behavior := os.Getenv(behaviorVariable)
	if behavior == "" {
		t.Skip("TestResultsAreReported runs this test")
	}
	ExpectFailure(t, "the known symptom")
	switch behavior {
	case "panic":
		panic("the known symptom")
	case "other panic":
		t.Log("the known symptom")
		panic("a setup error")
	case "other":
		t.Fatal("a setup error")
	}
}

func TestResultsAreReported(t *testing.T) {
	for behavior, expected := range map[string]string{
		"panic": resultExpectedFailure, "other": resultOtherFailure, "other panic": resultOtherFailure, "pass": resultPass,
	} {
		reportPath := filepath.Join(t.TempDir(), "report")
		command := exec.Command(os.Args[0], "-test.run=^TestSubject$")
		command.Env = append(os.Environ(), behaviorVariable+"="+behavior, modeVariable+"=", reportVariable+"="+reportPath)
		output, err := command.CombinedOutput()
		if shouldFail := expected != resultExpectedFailure; (err != nil) != shouldFail {
			t.Errorf("behavior %q returned %v, expected failure: %v\n%s", behavior, err, shouldFail, output)
		}
		if report, err := os.ReadFile(reportPath); string(report) != "TestSubject "+expected+"\n" {
			t.Errorf("behavior %q reported %q (%v), expected %q", behavior, report, err, expected)
		}
	}
}

package transaction

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// runLine performs "COUNT WORD...": that many attempts, each followed by its step. It lists the steps. The words are
// conflict, lease, queue, turn, elsewhere, recursive, expired, refused (the lease), and function=MS, duration=MS and wait=MS (the step).
func runLine(r *Retries, now *time.Time, line string) string {
	words := strings.Fields(line)
	hasWord := func(word string) bool { return slices.Contains(words, word) }
	getDuration := func(name string) (milliseconds time.Duration) {
		for _, word := range words {
			_, _ = fmt.Sscanf(word, name+"=%d", &milliseconds)
		}
		return milliseconds * time.Millisecond
	}
	attempt := Attempt{Duration: getDuration("duration"), FunctionDuration: getDuration("function"), HasRecursiveWrite: hasWord("recursive"), HasExpiredInTransit: hasWord("expired")}
	if hasWord("conflict") {
		attempt.Conflict = &quirev1.CommitResponse{}
	}
	if hasWord("lease") {
		attempt.Conflict.Lease = []byte("sealed")
	}
	if hasWord("queue") || hasWord("elsewhere") {
		attempt.Conflict.Contention = &quirev1.Contention{Name: "b/", HasQueue: hasWord("queue")}
	}
	if hasWord("turn") {
		attempt.ListedFolder = new("a/")
	}
	var attemptCount int
	var results []string
	for _, _ = fmt.Sscan(line, &attemptCount); len(results) < attemptCount; {
		*now = now.Add(attempt.Duration)
		r.EndAttempt(attempt)
		step := r.ChooseStep(*now)
		if step == StepTakeLease && hasWord("refused") {
			step = StepBackOff
		}
		result := []string{"retry", "turn", "lease", "backoff", "slow link", "timeout"}[step]
		switch step {
		case StepTakeLease:
			result += fmt.Sprintf(" %s%dms", r.Lease.Name, r.Lease.HoldMs)
		case StepBackOff:
			result += fmt.Sprint(" ", r.AdvanceBackoff())
		}
		*now = now.Add(getDuration("wait"))
		r.EndStep(step, *now)
		results = append(results, result)
	}
	return strings.Join(slices.Compact(results), ", ")
}

// TestRetryTranscripts uses a Timeout of 10 s. Equal consecutive steps are listed once.
func TestRetryTranscripts(t *testing.T) {
	for name, transcript := range map[string]string{
		"rare conflict": `
			2 conflict lease => retry
			4 conflict lease => lease 1000ms, lease 2000ms, lease 4000ms, lease 8000ms`,
		"no lease": `
			2 conflict => retry
			9 conflict => backoff 2ms, backoff 4ms, backoff 8ms, backoff 16ms, backoff 32ms, backoff 64ms, backoff 128ms`,
		"fast function in its folder": `
			12 conflict lease turn function=1 duration=10 => turn
			1 conflict lease turn function=1 duration=10 => lease a/1000ms`,
		"conflict outside the folder": `
			1 conflict lease turn elsewhere function=1 duration=350 => retry
			1 conflict lease turn elsewhere function=1 duration=351 => turn`,
		"function of half the attempt": `1 conflict lease turn function=5 duration=10 => lease a/1000ms`,
		"recursive write":              `1 conflict lease turn elsewhere recursive duration=400 => lease 1000ms`,
		"queue":                        `1 conflict lease queue => lease 1000ms`,
		"slow function": `
			1 conflict lease function=349 => retry
			1 conflict lease function=350 => lease 1000ms`,
		"slow link": `
			2 expired => retry
			1 expired => slow link`,
		"timeout excludes the first attempt": `
			1 duration=60000 wait=60000 => retry
			1 duration=10000 => retry
			1 duration=1 => timeout`,
		"timeout excludes lease waits until attempt 16": `
			15 conflict lease function=60000 wait=1000 => lease 8000ms
			1 conflict lease => timeout`,
		"timeout includes the wait for a refused lease": `
			2 conflict lease queue refused wait=10001 => backoff 2ms, backoff 4ms
			1 conflict lease => timeout`,
	} {
		retries, now := &Retries{Timeout: 10 * time.Second}, time.Unix(0, 0)
		for line := range strings.Lines(strings.TrimSpace(transcript)) {
			input, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
			if actual := runLine(retries, &now, input); actual != expected {
				t.Errorf("%s: %q gave %q, expected %q", name, input, actual, expected)
			}
		}
	}
}

package builder

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/index/bindings"
)

func TestFindSplitPoint(t *testing.T) {
	type directory struct {
		prefix   string
		keyCount int
	}
	for _, testCase := range []struct {
		directories []directory
		expected    string
	}{
		{nil, ""},
		{[]directory{{"a/", 1}}, ""},
		{[]directory{{"a/", 2}}, "a/001"},
		{[]directory{{"acme/x/", 40}, {"acorn/x/", 10}, {"acorn/y/", 50}}, "acorn/"},
		{[]directory{{"acme/x/", 10}, {"bolt/x/", 45}, {"bolt/y/", 45}}, "bolt/"},
		{[]directory{{"acme/x/", 4}, {"bolt/x/", 48}, {"bolt/y/", 48}}, "bolt/y/"},
		{[]directory{{"acme/", 6}, {"bolt/x/", 42}, {"bolt/y/", 42}, {"core/x/", 10}}, "core/"},
		{[]directory{{"bolt/x/", 20}, {"bolt/y/", 80}}, "bolt/y/030"},
		{[]directory{{"a/", 40}, {"b/", 12}, {"c/", 48}}, "c/"},
	} {
		loader := bindings.NewLoader(nil, 1)
		for _, entry := range testCase.directories {
			for number := range entry.keyCount {
				loader.Add(bindings.Binding{Key: fmt.Sprintf("%s%03d", entry.prefix, number), Version: 1})
			}
		}
		if actual := findSplitPoint(loader.Finish()).key; actual != testCase.expected {
			t.Errorf("%v splits at %q, expected %q", testCase.directories, actual, testCase.expected)
		}
	}
}

func TestTimelineIsBoundedAndNeverUnderstatesLag(t *testing.T) {
	const versionCount = 10 * maxSampleCount
	var timeline versionTimeline
	getTime := func(version uint64) time.Time { return time.Unix(int64(version), 0) }
	for version := range uint64(versionCount + 1) {
		timeline.recordVersion(version, getTime(version))
	}
	for through := range uint64(versionCount) {
		actual, expected := timeline.getLag(through, getTime(versionCount)), getTime(versionCount).Sub(getTime(through+1))
		if actual < expected || actual != expected && through > versionCount-maxSampleCount/2 {
			t.Fatalf("the lag at version %d is %v, expected %v", through, actual, expected)
		}
	}
	if len(timeline.samples) > maxSampleCount || timeline.getLag(versionCount, getTime(2*versionCount)) != 0 {
		t.Errorf("the timeline has %d samples, or a lag at the newest version", len(timeline.samples))
	}
}

func TestProgressHasNoRemainingTimeAfterFirstBatch(t *testing.T) {
	now := time.Unix(100, 0)
	for _, progress := range []recoveryProgress{
		{backfillStartTime: now.Add(-time.Second), backfilledCount: 250},
		{isScanning: true, scanStartTime: now.Add(-time.Second), scannedCount: 250, expectedCount: 100_000},
	} {
		if actual := progress.estimateProgress(100_000, 50_000, now); actual.RemainingMs != 0 {
			t.Errorf("%+v gives %v after 1 s, expected no remaining time", progress, actual)
		}
		if actual := progress.estimateProgress(100_000, 50_000, now.Add(time.Minute)); actual.RemainingMs == 0 {
			t.Errorf("%+v gives %v after 61 s, expected a remaining time", progress, actual)
		}
	}
}

func TestProgressEstimatesRemainingTime(t *testing.T) {
	now := time.Unix(100, 0)
	backfill := recoveryProgress{backfillStartTime: now.Add(-10 * time.Second), backfilledCount: 250}
	if actual := backfill.estimateProgress(1000, 750, now); actual.DoneCount != 250 || actual.TotalCount != 1000 || actual.RemainingMs != 30_000 {
		t.Errorf("a quarter of a backfill in 10 s gives %v", actual)
	}
	scan := recoveryProgress{isScanning: true, scanStartTime: now.Add(-time.Second), scannedCount: 100, expectedCount: 400}
	if actual := scan.estimateProgress(0, 0, now); actual.DoneCount != 100 || actual.TotalCount != 400 || actual.RemainingMs != 3000 {
		t.Errorf("a quarter of a scan in 1 s gives %v", actual)
	}
}

func TestPageLimitYieldsToTheRestOfTheNode(t *testing.T) {
	for _, test := range []struct{ usedBytes, freeBytes, expected int64 }{{100, 400, 300}, {300, 400, 400}, {300, -50, 250}, {300, -280, 100}} {
		if actual := computePageLimit(800, test.usedBytes, test.freeBytes); actual != test.expected {
			t.Errorf("%+v: the limit is %d", test, actual)
		}
	}
}

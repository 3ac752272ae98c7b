package builder

import (
	"fmt"
	"math"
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
		if actual := string(findMiddlePoint(loader.Finish()).GetKey()); actual != testCase.expected {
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
	for _, test := range []struct{ usedBytes, freeBytes, expected int64 }{{100, 600, 300}, {500, 600, 600}, {400, 150, 350}, {400, -100, 150}} {
		if actual := computePageLimit(1200, test.usedBytes, test.freeBytes); actual != test.expected {
			t.Errorf("%+v: the limit is %d", test, actual)
		}
	}
}

func loadFolders(folderCount, fileCount int) *bindings.Set {
	loader := bindings.NewLoader(nil, 1)
	for folder := range folderCount {
		for file := range fileCount {
			loader.Add(bindings.Binding{Key: fmt.Sprintf("tenant/%03d/%03d", folder, file), Version: 1})
		}
	}
	return loader.Finish()
}

func TestSplitPointsAscendAndDivideEvenly(t *testing.T) {
	for _, shape := range [][2]int{{1, 32}, {1, 63}, {3, 33}, {7, 100}, {200, 7}} {
		set, previous := loadFolders(shape[0], shape[1]), ""
		points := findSplitPoints(set)
		if len(points) != maxPartCount-1 {
			t.Fatalf("%v has %d points", shape, len(points))
		}
		for index, point := range points {
			fraction := float32(set.CountKeysBelow(string(point.Key))) / float32(set.GetCount())
			if string(point.Key) <= previous || fraction != point.LowerFraction || math.Abs(float64(fraction)*maxPartCount-float64(index+1)) > 1 {
				t.Errorf("%v: point %d is %v after %q, and has the fraction %f", shape, index, point, previous, fraction)
			}
			previous = string(point.Key)
		}
	}
}

func TestOnlyGrowthThatASplitWouldSpreadIsEven(t *testing.T) {
	earlier := loadFolders(10, 100)
	sample := keySample{commitTime: time.Unix(0, 0), keyCount: earlier.GetCount(), medianKey: earlier.FindKeyByRank(earlier.GetCount() / 2)}
	for name, test := range map[string]struct {
		later    *bindings.Set
		expected uint64
	}{"spread": {loadFolders(10, 300), 500}, "appended": {loadFolders(30, 100), 0}, "deleted": {loadFolders(10, 50), 0}} {
		if actual := sample.measureEvenGrowth(test.later, time.Unix(4, 0)); actual != test.expected {
			t.Errorf("%s: the growth is %d keys per second, expected %d", name, actual, test.expected)
		}
	}
}

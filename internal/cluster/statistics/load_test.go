package statistics

import (
	"fmt"
	"testing"
	"time"
)

func TestSampledLoadFindsHotFolderAndWideTenant(t *testing.T) {
	const requestRate = 30_000
	var recorder Recorder
	var summed history
	var now time.Duration
	for range 20 {
		for index := range requestRate / 3 {
			recorder.RecordRequest(KindCommit, "hot/inbox/a", 3*time.Millisecond, false)
			recorder.RecordRequest(KindRead, fmt.Sprintf("wide/%d/a", index), 4*time.Millisecond, false)
			recorder.RecordRequest(KindRead, fmt.Sprintf("wide/%d/b", index), 4*time.Millisecond, true)
		}
		if folderCount := len(recorder.sampler.folders); folderCount > 2000 {
			t.Fatalf("the sampler has %d folders", folderCount)
		}
		now += time.Second
		summed.addReport(recorder.takeReport(time.Second), now)
	}
	response := summed.buildResponse(time.Now(), now)
	if len(response.Tenants) != 2 || response.Tenants[0].GetPrefix() != "wide/" || len(response.Folders) != maxListedLoadCount || response.Folders[0].GetPrefix() != "hot/inbox/" {
		t.Fatalf("the tenants are %v and the folders are %v", response.Tenants, response.Folders)
	}
	// The standard deviation of each estimated rate is under 3%.
	expectNear(t, "the folder's commit rate", response.Folders[0].Load.CommitsPerSecond, requestRate/3, 0.2)
	expectNear(t, "the folder's latency", response.Folders[0].Load.MeanLatencyMs, 3, 0.001)
	expectNear(t, "the tenant's read rate", response.Tenants[0].Load.ReadsPerSecond, 2*requestRate/3, 0.2)
	expectNear(t, "the node's failure rate", response.Nodes[0].Load.FailuresPerSecond, requestRate/3, 0.2)
	expectNear(t, "the rate of failed reads", response.Samples[3].FailedReadsPerSecond, requestRate/3, 0.001)
	if expired := summed.buildResponse(time.Now(), now+12*time.Second); len(expired.Tenants)+len(expired.Folders)+len(expired.Nodes) > 0 {
		t.Errorf("after the window the folders are %v", expired.Folders)
	}
}

func TestDelayedRequestsDoNotRankIdleFolders(t *testing.T) {
	var recorder Recorder
	var summed history
	var now time.Duration
	for second := range 20 {
		for range 5000 {
			recorder.RecordRequest(KindRead, "hot/a", 100*time.Microsecond, false)
		}
		for index := range 5 {
			recorder.RecordTurnWait("queued/", 2*time.Second, true)
			recorder.RecordRequest(KindCommit, fmt.Sprintf("idle/%d-%d/a", second, index), 6*time.Second, false)
		}
		now += time.Second
		summed.addReport(recorder.takeReport(time.Second), now)
	}
	if folders := summed.buildResponse(time.Now(), now).Folders; folders[0].GetPrefix() != "queued/" || folders[1].GetPrefix() != "hot/" {
		t.Errorf("the folders are %v, expected queued/ and hot/ first", folders)
	}
}

func TestPartsOfATurnWaitAreSummed(t *testing.T) {
	var recorder Recorder
	for index := range 20 {
		recorder.RecordTurnWait("acme/inbox/", 100*time.Millisecond, index == 19)
	}
	recorder.RecordRequest(KindRead, "\xff/invalid", time.Hour, false)
	var summed history
	summed.addReport(recorder.takeReport(time.Second), time.Second)
	folders := summed.buildResponse(time.Now(), sampleInterval).Folders
	if len(folders) != 1 {
		t.Fatalf("the folders are %v, expected only acme/inbox/", folders)
	}
	expectNear(t, "the mean wait", folders[0].Load.MeanTurnWaitMs, 2000, 0.001)
}

// Each request names another folder, and the time includes building the reports.
func BenchmarkRecordRequest(b *testing.B) {
	for _, requestRate := range []int{200, 2000, 20_000} {
		b.Run(fmt.Sprint("rate=", requestRate), func(b *testing.B) {
			keys := make([]string, requestRate)
			for index := range keys {
				keys[index] = fmt.Sprintf("tenant-%d/projects/%d/a", index%100, index)
			}
			var recorder Recorder
			for index := 0; b.Loop(); index++ {
				if recorder.RecordRequest(KindCommit, keys[index%requestRate], time.Millisecond, false); index%requestRate == 0 {
					recorder.takeReport(time.Second)
				}
			}
		})
	}
}

// BenchmarkBuildResponse times what the console and a scrape ask of a voter that has the reports of 1,000 nodes.
func BenchmarkBuildResponse(b *testing.B) {
	const duration = 20 * time.Second
	var recorder Recorder
	var sum history
	for elapsed := reportInterval; elapsed <= duration; elapsed += reportInterval {
		for id := range uint64(1000) {
			for index := range uint64(maxReportedLoadCount) {
				recorder.RecordRequest(KindCommit, fmt.Sprintf("tenant-%d/projects/%d/a", id%100+index, id), time.Millisecond, false)
			}
			report := recorder.takeReport(reportInterval)
			report.NodeId = id + 1
			sum.addReport(report, elapsed)
		}
	}
	for b.Loop() {
		sum.buildResponse(time.Time{}, duration)
	}
}

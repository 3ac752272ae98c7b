//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
)

const burstWriterCount = 16

// burstPaths have many concurrent writers. Their retained history states the order of the writes.
var burstPaths = []string{"/bucket/burst", versionedBucket + "/burst"}

func (g *s3Gateways) retainBursts() {
	_, err := g.admin.SetRetention(context.Background(), burstPaths[0][1:], longRetention)
	requireSuccess(err)
}

// runBurstCall gets an object, and then replaces or deletes it, mostly on the condition that it is unchanged.
// A record has the hash of the read or written body in Result, and a condition has the expected hash in Steps.
func (g *s3Gateways) runBurstCall(owner *worker) {
	path := pickElement(owner.random, burstPaths)
	read := &Record{Kind: kindS3Burst, Label: "get", Key: path, Start: g.recorder.getTime()}
	response, header := g.sendRequest("GET", path, "", nil), http.Header{"If-None-Match": {"*"}}
	if response.status == statusOK {
		read.Result, header = hashBody(response.body), http.Header{"If-Match": {response.header.Get("ETag")}}
	} else if response.code != "NoSuchKey" {
		return
	}
	read.Status = statusOK
	g.recorder.addRecord(read)
	write := &Record{Kind: kindS3Burst, Label: "put", Key: path, Start: g.recorder.getTime(), Steps: []Step{{Operation: "condition", Result: read.Result}}}
	choice := owner.random.IntN(20)
	if choice < 8 {
		write.Steps, header = nil, nil
	}
	if choice == 0 {
		write.Label, response = "delete", g.sendRequest("DELETE", path, "", nil)
	} else {
		body, value := owner.createBinaryBody(pickElement(owner.random, []int{40, 40, 3000}))
		write.Result, response = value.Hash, g.sendRequestWithHeader("PUT", path, "", header, body)
	}
	write.Status, write.Code, write.Message = response.status, response.code, extractElement(response.body, "Message")
	g.recorder.addRecord(write)
}

// auditBursts records the hashes of the writes of each key, oldest first. That of a delete is empty.
func (w *worker) auditBursts() {
	for _, path := range burstPaths {
		record := &Record{Kind: kindS3Burst, Label: "order", Key: path, Start: w.recorder.getTime()}
		if err := retryUntilSuccess(recoveryTimeout, func() error {
			record.Steps = nil
			for written, err := range w.admin.ScanVersions(context.Background(), quire.VersionScan{Key: path[1:]}) {
				if err != nil {
					return err
				}
				if record.Steps = append(record.Steps, Step{PastVersion: written.Version}); !written.IsDeleted {
					record.Steps[len(record.Steps)-1].Result = hex.EncodeToString(written.SHA256[:6])
				}
			}
			return nil
		}); err != nil {
			w.recorder.addViolation("unreadable", "versions of %s: %v", path, err)
			continue
		}
		slices.Reverse(record.Steps)
		record.Status = statusOK
		w.recorder.addRecord(record)
	}
}

// checkS3Burst requires that the order of the writes of one key explains every response.
func (c *checker) checkS3Burst(order *Record, records []*Record) {
	// hashes[0] is the absent object before the first write.
	hashes, indexByHash := []string{""}, map[string]int{}
	for _, step := range order.Steps {
		if _, isRepeated := indexByHash[step.Result]; isRepeated && step.Result != "" {
			c.addViolation("s3_burst", order, "%s: version %d repeats the write of %s", order.Key, step.PastVersion, step.Result)
		}
		hashes, indexByHash[step.Result] = append(hashes, step.Result), len(hashes)
	}
	calls := slices.DeleteFunc(slices.Clone(records), func(record *Record) bool {
		return record.Kind != kindS3Burst || record.Key != order.Key || record == order
	})
	// observations has the highest index that a finished call wrote or read. sendTimes[i] is a lower bound of the time of write i.
	var observations []observation
	sendTimes := make([]time.Duration, len(hashes)+1)
	for _, call := range calls {
		if index := indexByHash[call.Result]; call.Result != "" && index > 0 {
			if call.Label == "put" {
				sendTimes[index] = call.Start
			}
			// A write without a response may not follow one that began after its call had ended.
			observations = append(observations, observation{call.End, uint64(index)})
		}
	}
	for index := range hashes {
		sendTimes[index+1] = max(sendTimes[index+1], sendTimes[index])
	}
	allCalls, answeredCalls := &checker{observations: accumulateObservations(observations)}, &checker{}
	for _, call := range calls {
		if call.Status == statusOK && call.Result != "" {
			answeredCalls.observations = append(answeredCalls.observations, observation{call.End, uint64(indexByHash[call.Result])})
		}
	}
	answeredCalls.observations = accumulateObservations(answeredCalls.observations)
	for _, call := range calls {
		c.countEvaluation("s3_burst")
		index, firstIndex := indexByHash[call.Result], int(answeredCalls.getVersionObservedBefore(call.Start))
		endIndex, _ := slices.BinarySearch(sendTimes[:len(hashes)], call.End)
		current := hashes[min(firstIndex, endIndex):endIndex]
		switch {
		case call.Label == "delete":
		case call.Label == "get":
			if !slices.Contains(current, call.Result) {
				c.addViolation("s3_burst", call, "%s: hash %q was not current during the call; expected one of %q", call.Key, call.Result, current)
			}
		case call.Status == statusOK && index == 0 || call.Status == statusRefused && index > 0:
			c.addViolation("s3_burst", call, "%s: the write of %s got %s %q, and has index %d in the history", call.Key, call.Result, call.Status, call.Code, index)
		case index > 0 && len(call.Steps) > 0 && hashes[index-1] != call.Steps[0].Result:
			c.addViolation("s3_burst", call, "%s: the write replaced %q, but its condition expected %q", call.Key, hashes[index-1], call.Steps[0].Result)
		case index > 0 && index <= firstIndex:
			c.addViolation("s3_burst", call, "%s: the write has index %d, but %d was observed before the call", call.Key, index, firstIndex)
		case index > 0 && call.Status == statusOK && index < int(allCalls.getVersionObservedBefore(call.Start)):
			c.addViolation("late_write", call, "%s: the write has index %d, and was replaced by one whose call had ended before it began", call.Key, index)
		case (call.Code == "PreconditionFailed" || call.Code == "NoSuchKey") && !slices.ContainsFunc(current, func(hash string) bool { return len(call.Steps) > 0 && hash != call.Steps[0].Result }):
			c.addViolation("s3_burst", call, "%s: %s, although the condition held throughout the call", call.Key, call.Code)
		}
	}
}

//go:build linux

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	transactionTimeout = 10 * time.Second
	ewmaDivisor        = 8 // A new sample has the weight 1/ewmaDivisor.
)

// transaction holds offsets from the generator's startTime; 0 means that the event has not occurred.
type transaction struct {
	arrival, dispatch, readEnd, commitEnd time.Duration
	storageIndex, gatewayIndex            int32
}

type generator struct {
	pattern           pattern
	hedge, spacing    time.Duration
	storage, gateways []*link
	startTime         time.Time

	mutex          sync.Mutex
	transactions   []transaction
	commitEWMA     []time.Duration
	completedCount int
	hedgedCount    int
}

func runGenerator(arguments []string) error {
	g := &generator{}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	hostsPath := flags.String("hosts", "", "file with lines HOST:PORT ROLE")
	part := flags.String("part", "0/1", "I/N: this generator, labelled I, sends 1/N of the rate")
	rate := flags.Float64("rate", 1000, "transactions per second of all parts together")
	duration := flags.Duration("duration", 10*time.Second, "measured interval, after the warmup")
	warmup := flags.Duration("warmup", 2*time.Second, "unmeasured interval")
	patternName := flags.String("pattern", "today", fmt.Sprint("one of ", patternNames))
	flags.DurationVar(&g.hedge, "hedge", 0, "delay before a second read request; 0 disables it")
	flags.DurationVar(&g.spacing, "spacing", time.Millisecond, "minimum interval between a gateway's batches")
	startAt := flags.Int64("start-at", 0, "start of the warmup in Unix seconds; 0 starts immediately")
	outputPath := flags.String("output", "result.json", "result file")
	_ = flags.Parse(arguments) // An error exits.
	var partIndex, partCount int
	if _, err := fmt.Sscanf(*part, "%d/%d", &partIndex, &partCount); err != nil || partCount < 1 || partIndex < 0 || partIndex > partCount {
		return fmt.Errorf("--part %q: expected I/N with 0 <= I <= N and N >= 1", *part)
	}
	if !slices.Contains(patternNames, *patternName) {
		return fmt.Errorf("--pattern %q: expected one of %v", *patternName, patternNames)
	}
	if *rate <= 0 || *duration <= 0 || min(*warmup, g.hedge, g.spacing) < 0 {
		return fmt.Errorf("--rate and --duration must be positive; --warmup, --hedge and --spacing must not be negative")
	}
	h, err := readHosts(*hostsPath)
	if err != nil {
		return err
	}
	pool := newLinkPool("", g.handleFrame)
	g.pattern = pattern(slices.Index(patternNames, *patternName))
	g.storage, g.gateways, g.commitEWMA = pool.getLinks(h.storage), pool.getLinks(h.gateways), make([]time.Duration, len(h.gateways))
	meanInterval := float64(time.Second) * float64(partCount) / *rate
	for arrival := rand.ExpFloat64() * meanInterval; arrival < float64(*warmup+*duration); arrival += rand.ExpFloat64() * meanInterval {
		g.transactions = append(g.transactions, transaction{arrival: time.Duration(arrival), storageIndex: rand.Int32N(int32(len(g.storage)))})
	}
	startDelay := time.Until(time.Unix(*startAt, 0))
	if startDelay < 0 && *startAt != 0 {
		log.Printf("--start-at %d was %v ago; starting now", *startAt, -startDelay)
	}
	g.startTime = time.Now().Add(max(0, startDelay))
	g.dispatchReads()
	r := g.collectResult(*warmup, *warmup+*duration)
	r.Pattern, r.PartIndex, r.PartCount = *patternName, partIndex, partCount
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(*outputPath, append(encoded, '\n'), 0o644)
}

// dispatchReads sends first and hedged reads on schedule, until all transactions complete or time out.
func (g *generator) dispatchReads() {
	timer := newPreciseTimer()
	count, nextIndex, hedgeIndex := len(g.transactions), 0, 0
	for {
		g.mutex.Lock()
		now := time.Since(g.startTime)
		if g.completedCount == count || nextIndex == count && now > g.transactions[count-1].arrival+transactionTimeout {
			g.mutex.Unlock()
			return
		}
		for ; nextIndex < count && g.transactions[nextIndex].arrival <= now; nextIndex++ {
			g.transactions[nextIndex].dispatch = now
			g.storage[g.transactions[nextIndex].storageIndex].sendFrame(frame{kind: kindRead, size: readSize, id: uint64(nextIndex)})
		}
		deadline := now + 10*time.Millisecond
		if nextIndex < count {
			deadline = g.transactions[nextIndex].arrival
		}
		for ; g.hedge > 0 && len(g.storage) > 1 && hedgeIndex < nextIndex; hedgeIndex++ {
			t := &g.transactions[hedgeIndex]
			if t.readEnd != 0 {
				continue
			}
			if t.dispatch+g.hedge > now {
				deadline = min(deadline, t.dispatch+g.hedge)
				break
			}
			otherIndex := (int(t.storageIndex) + 1 + rand.IntN(len(g.storage)-1)) % len(g.storage)
			g.storage[otherIndex].sendFrame(frame{kind: kindRead, size: readSize, id: uint64(hedgeIndex)})
			g.hedgedCount++
		}
		g.mutex.Unlock()
		timer.setDelay(deadline - time.Since(g.startTime))
		timer.waitForExpiry()
	}
}

func (g *generator) handleFrame(_ *link, f frame) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	t, now := &g.transactions[f.id], time.Since(g.startTime)
	if f.kind == kindCommitReply {
		t.commitEnd = now
		g.commitEWMA[t.gatewayIndex] += (now - t.readEnd - g.commitEWMA[t.gatewayIndex]) / ewmaDivisor
		g.completedCount++
	} else if t.readEnd == 0 {
		// Sampling with replacement keeps the slowest gateway's EWMA up to date.
		index, otherIndex := rand.IntN(len(g.gateways)), rand.IntN(len(g.gateways))
		if g.commitEWMA[otherIndex] < g.commitEWMA[index] {
			index = otherIndex
		}
		t.readEnd, t.gatewayIndex = now, int32(index)
		g.gateways[index].sendFrame(frame{kind: kindCommit, pattern: g.pattern, size: commitSize, id: f.id, argument: uint32(g.spacing.Microseconds())})
	}
}

// collectResult reports the latency of the arrivals in [start, end) and counts the replies in that interval.
func (g *generator) collectResult(start, end time.Duration) *result {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	r := newResult()
	r.DurationSeconds, r.HedgedCount, r.DroppedFrameCount = (end - start).Seconds(), g.hedgedCount, droppedFrameCount.Load()
	for _, t := range g.transactions {
		if t.commitEnd > start && t.commitEnd <= end {
			r.CommitCount++
		}
		if t.arrival < start {
			continue
		}
		recordInterval := func(h histogram, from, to time.Duration) {
			if to == 0 || to-t.arrival > transactionTimeout {
				h[failedBucket]++
			} else {
				h[getBucketIndex(to-from)]++
			}
		}
		r.ArrivalCount++
		recordInterval(r.Total, t.arrival, t.commitEnd)
		recordInterval(r.Read, t.arrival, t.readEnd)
		recordInterval(r.DispatchDelay, t.arrival, t.dispatch)
		if t.readEnd != 0 {
			recordInterval(r.Commit, t.readEnd, t.commitEnd)
		}
	}
	r.FailedCount = r.Total[failedBucket]
	return r
}

//go:build unix

// Command bleve compares Quire's text index with bleve on a directory of text files.
//
//	go run ./bleve [flags] CORPUS_DIRECTORY
//
// Both engines index the same batches with positions into files, merge them, and then answer the
// same queries with the ten best hits and an exact total. All times are the CPU time of the
// process, so garbage collection and bleve's background goroutines count. The engines alternate,
// and each figure is the median of the rounds.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// batchBytes is the input that each engine receives at once.
const batchBytes = 2 << 20

// engine is an index in a directory.
type engine interface {
	// addBatch indexes bodies durably under consecutive ids.
	addBatch(firstID int, bodies [][]byte) error
	// finishMerges returns when no merge is due.
	finishMerges() error
	getByteCount() int64
	// searchText ranks the ten best hits and returns the number of matches.
	searchText(query textQuery) (uint64, error)
	Close() error
}

// measurement is one round of one engine.
type measurement struct {
	indexTime  time.Duration
	indexBytes int64
	queryTimes [queryKindCount]time.Duration
	totals     []uint64
}

func main() {
	maxMegabytes := flag.Int("megabytes", 0, "index a random sample of the files of at most this size; 0 means all")
	roundCount := flag.Int("rounds", 3, "rounds of each engine")
	queryCount := flag.Int("queries", 200, "timed queries of each kind, after as many other ones as a warm-up")
	flag.Parse()
	if flag.NArg() != 1 || *roundCount < 1 || *queryCount < 1 {
		fmt.Fprintln(os.Stderr, "usage: bleve [flags] CORPUS_DIRECTORY")
		flag.PrintDefaults()
		os.Exit(2)
	}
	files, err := loadCorpus(flag.Arg(0), *maxMegabytes<<20)
	if err == nil {
		err = compareEngines("whole files", files, *roundCount, *queryCount)
	}
	if err == nil {
		err = compareEngines("2 KB pieces", splitBodies(files, 2048), *roundCount, *queryCount)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func compareEngines(title string, bodies [][]byte, roundCount, queryCount int) error {
	queries, err := generateQueries(bodies, 2*queryCount)
	if err != nil {
		return err
	}
	var quire, bleve []measurement
	for range roundCount {
		quireRound, quireErr := measureEngine(openQuire, bodies, queries)
		bleveRound, bleveErr := measureEngine(openBleve, bodies, queries)
		if err := errors.Join(quireErr, bleveErr); err != nil {
			return err
		}
		quire, bleve = append(quire, quireRound), append(bleve, bleveRound)
	}
	textBytes, equalCount := 0, 0
	for _, body := range bodies {
		textBytes += len(body)
	}
	for index, total := range quire[0].totals {
		if total == bleve[0].totals[index] {
			equalCount++
		}
	}
	fmt.Printf("%s: %d documents, %.1f MB, %d of %d totals equal\n", title, len(bodies), float64(textBytes)/1e6, equalCount, len(quire[0].totals))
	fmt.Printf("%-13s %8s %8s  ratio (range)\n", "", "quire", "bleve")
	printRow("index us/2KB", quire, bleve, func(m measurement) float64 { return m.indexTime.Seconds() * 1e6 * 2048 / float64(textBytes) })
	printRow("index MB", quire, bleve, func(m measurement) float64 { return float64(m.indexBytes) / 1e6 })
	for kind, name := range queryKindNames {
		printRow(name+" us", quire, bleve, func(m measurement) float64 { return m.queryTimes[kind].Seconds() * 1e6 / float64(queryCount) })
	}
	return nil
}

func printRow(name string, quire, bleve []measurement, getValue func(measurement) float64) {
	var quireValues, bleveValues, ratios []float64
	for round := range quire {
		quireValues, bleveValues = append(quireValues, getValue(quire[round])), append(bleveValues, getValue(bleve[round]))
		ratios = append(ratios, bleveValues[round]/quireValues[round])
	}
	fmt.Printf("%-13s %8.1f %8.1f  %.1fx (%.1f-%.1f)\n", name, getMedian(quireValues), getMedian(bleveValues), getMedian(ratios), slices.Min(ratios), slices.Max(ratios))
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func measureEngine(openEngine func(directory string) (engine, error), bodies [][]byte, queries [queryKindCount][]textQuery) (result measurement, err error) {
	directory, err := os.MkdirTemp("", "quire-bleve-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(directory)
	index, err := openEngine(directory)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	if result.indexTime, err = measureCPUTime(func() error { return indexBodies(index, bodies) }); err != nil {
		return result, err
	}
	result.indexBytes = index.getByteCount()
	for kind := range queries {
		warmUp, timed := queries[kind][:len(queries[kind])/2], queries[kind][len(queries[kind])/2:]
		if _, err = measureCPUTime(func() error { return result.runQueries(index, warmUp) }); err != nil {
			return result, err
		}
		if result.queryTimes[kind], err = measureCPUTime(func() error { return result.runQueries(index, timed) }); err != nil {
			return result, err
		}
	}
	return result, nil
}

func (m *measurement) runQueries(index engine, queries []textQuery) error {
	for _, query := range queries {
		total, err := index.searchText(query)
		if err != nil {
			return err
		}
		m.totals = append(m.totals, total)
	}
	return nil
}

func indexBodies(index engine, bodies [][]byte) error {
	start, byteCount := 0, 0
	for end, body := range bodies {
		if byteCount += len(body); byteCount >= batchBytes || end == len(bodies)-1 {
			if err := index.addBatch(start+1, bodies[start:end+1]); err != nil {
				return err
			}
			start, byteCount = end+1, 0
		}
	}
	return index.finishMerges()
}

func measureCPUTime(run func() error) (time.Duration, error) {
	runtime.GC()
	var before, after syscall.Rusage
	err := errors.Join(syscall.Getrusage(syscall.RUSAGE_SELF, &before), run(), syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()), err
}

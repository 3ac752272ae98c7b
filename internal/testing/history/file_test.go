package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestMalformedFileIsRefused(t *testing.T) {
	const header = `{"quire_history_format":1}` + "\n"
	for content, expected := range map[string]string{
		``:                           "line 1",
		`{"quire_history_format":2}`: "is 2, expected 1",
		header + `{"kind":"read"`:    "line 2",
		header + `{"kind":"event"}` + "\n" + `{"kind":"unknown"}`:      `line 3: operation kind "unknown"`,
		header + `{"kind":"read","hits":[]}`:                           "unknown field",
		header + `{"kind":"read"}{"kind":"read"}`:                      "data follows",
		header + `{"kind":"read","start_ns":2,"end_ns":1}`:             "below start_ns",
		header + `{"kind":"lookup"}`:                                   "no id",
		header + `{"kind":"lookup","id":"a","outcome":{}}`:             "exactly one",
		header + `{"kind":"commit","id":"a","writes":[{"kind":"mv"}]}`: `write kind "mv"`,
	} {
		if _, err := Check(strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Check of %q returned error %v, expected one with %q", content, err, expected)
		}
	}
}

func TestTimeRisesWhileTheClockStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := NewWriter(&bytes.Buffer{}, Header{})
		if first, second := writer.GetTime(), writer.GetTime(); second <= first {
			t.Errorf("GetTime returned %v and then %v", first, second)
		}
	})
}

type failingWriter struct{}

func (failingWriter) Write([]byte) (int, error) { return 0, os.ErrClosed }

func TestFlushReportsWriteError(t *testing.T) {
	if err := NewWriter(failingWriter{}, Header{}).Flush(); !errors.Is(err, os.ErrClosed) {
		t.Errorf("Flush returned %v, expected %v", err, os.ErrClosed)
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(newValidScript().encodeFile(f))
	f.Fuzz(func(_ *testing.T, content []byte) { _, _ = Check(bytes.NewReader(content)) })
}

// BenchmarkCheck checks 2 million operations: 1 million listings of 8 objects, each followed by a
// commit that depends on it.
func BenchmarkCheck(b *testing.B) {
	const commitCount, folderCount, fileCount = 1_000_000, 128, 8
	file, err := os.Create(b.TempDir() + "/history.jsonl")
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	writer, random := NewWriter(file, Header{StartVersion: 1, IsExclusive: true}), rand.New(rand.NewPCG(1, 1))
	clock := time.Duration(0)
	addOperation := func(operation Operation) {
		operation.Start, operation.End, clock = clock, clock+1, clock+2
		writer.Append(&operation)
	}
	objects, create := make([]Object, folderCount*fileCount), newCommit("create", 1, Outcome{Version: 2}, nil)
	for index := range objects {
		objects[index] = newObject(fmt.Sprintf("%03d/%d", index/fileCount, index%fileCount), 2, "0123456789abcdef")
		create.Writes = append(create.Writes, newPut(objects[index].Key, objects[index].Hash))
	}
	addOperation(create)
	for version := uint64(2); version < 2+commitCount; version++ {
		folder := objects[random.IntN(folderCount)*fileCount:][:fileCount]
		query, changed := Query{Key: folder[0].Key[:4], IsListing: true}, &folder[random.IntN(fileCount)]
		addOperation(Operation{Kind: KindRead, IsFresh: true, Snapshot: version, Reads: []Read{{Query: query, Objects: folder}}})
		*changed = newObject(changed.Key, version+1, fmt.Sprintf("%016x", random.Uint64()))
		addOperation(newCommit(fmt.Sprint(version), version, Outcome{Version: version + 1}, []Query{query}, newPut(changed.Key, changed.Hash)))
	}
	addOperation(newFinalRead(2+commitCount, objects...))
	if err := writer.Flush(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if report, err := Check(file); err != nil || report.ViolationCount > 0 {
			b.Fatal(report, err)
		}
	}
}

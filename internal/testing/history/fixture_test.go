package history

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// script is a history whose expected answers are written out, not computed by the model.
type script struct {
	header      Header
	operations  []*Operation
	byName      map[string]*Operation
	versionGaps []VersionGap
}

// addOperation appends an operation that starts after the previous one has ended.
func (s *script) addOperation(name string, operation Operation) {
	operation.Client = name
	operation.Start = time.Duration(len(s.operations)+1) * 10 * time.Millisecond
	operation.End = operation.Start + 5*time.Millisecond
	s.operations, s.byName[name] = append(s.operations, &operation), &operation
}

func (s *script) removeOperation(name string) {
	s.operations = slices.DeleteFunc(s.operations, func(operation *Operation) bool { return operation == s.byName[name] })
}

func (s *script) encodeFile(t testing.TB) []byte {
	var file bytes.Buffer
	writer := NewWriter(&file, s.header)
	for _, operation := range s.operations {
		writer.Append(operation)
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func (s *script) checkFile(t testing.TB) *Report {
	t.Helper()
	report, err := Check(bytes.NewReader(s.encodeFile(t)), s.versionGaps...)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func newContent(hash string) Content { return Content{Size: int64(len(hash)), Hash: hash} }

func newPut(key, hash string) Write {
	return Write{Kind: WritePut, Key: key, Content: newContent(hash)}
}

func newObject(key string, version uint64, hash string) Object {
	return Object{Key: key, Version: version, Content: newContent(hash)}
}

func newCommit(id string, snapshot uint64, outcome Outcome, dependencies []Query, writes ...Write) Operation {
	return Operation{Kind: KindCommit, ID: id, Snapshot: snapshot, Outcome: &outcome, Dependencies: dependencies, Writes: writes}
}

func newFailedCommit(id string, snapshot uint64, code string, writes ...Write) Operation {
	return Operation{Kind: KindCommit, ID: id, Snapshot: snapshot, Error: code, Writes: writes}
}

func newFinalRead(version uint64, objects ...Object) Operation {
	reads := []Read{{Query: Query{IsListing: true, IsRecursive: true}, Objects: objects}}
	for _, object := range objects {
		reads = append(reads, Read{Query: Query{Key: object.Key, WithBody: true}, Objects: []Object{object}, BodyHash: object.Hash})
	}
	return Operation{Kind: KindFinalRead, IsFresh: true, Snapshot: version, Reads: reads}
}

// newValidScript returns a correct history with every kind of operation.
func newValidScript() *script {
	s := &script{
		header: Header{StartVersion: 1, IsExclusive: true, SnapshotWindow: 30 * time.Second, OutcomeRetention: time.Hour},
		byName: map[string]*Operation{},
	}
	folder, conflict := Query{Key: "d/", IsListing: true}, Outcome{Reason: ReasonConflict}
	s.addOperation("create", newCommit("create", 1, Outcome{Version: 2}, nil,
		newPut("d/a", "A"), newPut("d/s/1", "S1"), newPut("d/s/2", "S2"), newPut("d/z", "Z")))
	s.addOperation("list", Operation{Kind: KindRead, IsFresh: true, Snapshot: 2, Reads: []Read{
		{Query: folder, Objects: []Object{newObject("d/a", 2, "A"), newObject("d/z", 2, "Z")}, Prefixes: []string{"d/s/"}},
		{Query: Query{Key: "d/a", WithBody: true}, Objects: []Object{newObject("d/a", 2, "A")}, BodyHash: "A"},
		{Query: Query{Key: "d/absent"}},
		{Query: Query{Key: "d/", IsListing: true, Limit: 2}, Objects: []Object{newObject("d/a", 2, "A")}, Prefixes: []string{"d/s/"}, NextStart: "d/s0"},
	}})
	// The listing does not depend on d/s/2, which is not the first key of its child prefix.
	s.addOperation("nested", newCommit("nested", 2, Outcome{Version: 3}, nil, newPut("d/s/2", "S3")))
	move := Write{Kind: WriteMove, Key: "d/a", Destination: "e/a"}
	s.addOperation("move", newCommit("move", 2, Outcome{Version: 4}, []Query{folder}, move))
	s.addOperation("abort", newCommit("abort", 3, conflict, []Query{folder}, newPut("m", "M")))
	s.addOperation("resend", newCommit("move", 2, Outcome{Version: 4}, []Query{folder}, move))
	reuse := newCommit("move", 2, Outcome{Version: 4}, nil, newPut("other", "O"))
	reuse.Error = ErrorIDReused
	s.addOperation("reuse", reuse)
	s.addOperation("absent source", newFailedCommit("absent source", 4, ErrorNotFound, move))
	s.addOperation("occupied", newFailedCommit("occupied", 0, ErrorAlreadyExists, Write{Kind: WriteCopy, Key: "e/a", Destination: "d/z"}))
	// Version 3 is stale, but nothing has overwritten d/z.
	s.addOperation("rollback", Operation{Kind: KindRollback, Snapshot: 3, Dependencies: []Query{{Key: "d/z"}}})
	s.addOperation("refused", newFailedCommit("refused", 4, ErrorUnavailable, newPut("refused", "R")))
	s.addOperation("lost reply", newFailedCommit("lost", 0, ErrorOutcomeUnknown, Write{Kind: WriteMove, Key: "d/s/", Destination: "d/", IsRecursive: true}))
	s.addOperation("early lookup", Operation{Kind: KindLookup, ID: "lost", Error: ErrorOutcomeUnknown})
	s.addOperation("resolve", Operation{Kind: KindResolve, ID: "lost", Snapshot: 4, Outcome: &Outcome{Version: 5}})
	s.addOperation("lookup", Operation{Kind: KindLookup, ID: "lost", Outcome: &Outcome{Version: 5}})
	s.addOperation("resolve refused", Operation{Kind: KindResolve, ID: "refused", Snapshot: 4, Outcome: &Outcome{Reason: ReasonResolved}})
	s.addOperation("old read", Operation{Kind: KindRead, Snapshot: 2, Reads: []Read{{Query: Query{Key: "d/s/2"}, Objects: []Object{newObject("d/s/2", 2, "S2")}}}})
	s.addOperation("keyed", newCommit("keyed", 5, Outcome{Version: 6}, []Query{{Key: "d/z"}}, Write{Kind: WriteDelete, Key: "d/z"}))
	s.addOperation("snapshot", Operation{Kind: KindRead, IsFresh: true, Snapshot: 6})
	moved := PastWrite{Object: newObject("e/a", 4, "A"), MovedFrom: "d/a"}
	s.addOperation("versions", Operation{Kind: KindVersions, Past: &Past{
		Key: "e/a", Writes: []PastWrite{moved, {Object: newObject("d/a", 2, "A")}}, VersionAtTime: 4, VersionBeforeTime: 3,
	}})
	s.addOperation("changes", Operation{Kind: KindChanges, IsFresh: true, Snapshot: 6, Past: &Past{Key: "e/", After: 2, Writes: []PastWrite{moved}}})
	s.addOperation("final", newFinalRead(6, newObject("d/1", 5, "S1"), newObject("d/2", 5, "S3"), newObject("e/a", 4, "A")))
	s.byName["abort"].ConflictKey, s.byName["keyed"].IdempotencyKey = "d/a", "key"
	return s
}

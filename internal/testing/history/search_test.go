package history

import (
	"math"
	"slices"
	"testing"
	"time"
)

func newTextPut(key, terms string) Write {
	put := newPut(key, terms)
	put.IsText, put.Terms = true, terms
	return put
}

func newTextObject(key string, version uint64, terms string) Object {
	return Object{Key: key, Version: version, Content: newTextPut(key, terms).Content}
}

func newPhrase(terms ...string) *Expression {
	return &Expression{Operator: OperatorPhrase, Terms: terms}
}

// newIndexScript returns a correct history of searches and watches.
func newIndexScript() *script {
	s := &script{header: Header{StartVersion: 1, IsExclusive: true, JournalRetention: time.Minute}, byName: map[string]*Operation{}}
	s.addOperation("create", newCommit("create", 1, Outcome{Version: 2}, nil,
		newTextPut("d/a", "x y"), newTextPut("d/b", "x x"), newTextPut("d/c", "y z"), newTextPut("d/s/a", "x y"), newPut("d/raw", "x y")))
	s.addOperation("outside", newCommit("outside", 2, Outcome{Version: 3}, nil, newPut("o", "O")))
	s.addOperation("move", newCommit("move", 3, Outcome{Version: 4}, nil, Write{Kind: WriteMove, Key: "d/c", Destination: "d/m"}))
	addSearch := func(name string, search Search) { s.addOperation(name, Operation{Kind: KindSearch, Search: &search}) }
	addSearch("path", Search{Kind: SearchPath, Pattern: "d/**/{a,c}", PageSize: 2, Pages: []SearchPage{
		{Version: 3, Total: 3, TotalBytes: 9, Hits: []Hit{{"d/a", 3, 2, 0}, {"d/c", 3, 2, 0}}, HasNextPage: true},
		{Version: 3, Total: 3, TotalBytes: 9, Hits: []Hit{{"d/s/a", 3, 2, 0}}},
	}})
	addSearch("empty", Search{Kind: SearchPrefix, Pattern: "d/c", MinVersion: 4, PageSize: 2, Pages: []SearchPage{{Version: 4}}})
	// Three of four objects of equal length contain x, so one occurrence scores ln(1 + 1.5/3.5).
	const score = 0.3566749439387324
	addSearch("text", Search{Kind: SearchText, Pattern: "x", Expression: newPhrase("x"), Scope: "d/", PageSize: 2, Pages: []SearchPage{
		{Version: 4, Total: 3, TotalBytes: 9, Hits: []Hit{{"d/b", 3, 2, 1.375 * score}, {"d/a", 3, 2, score}}, HasNextPage: true, Unindexed: new(int64(1))},
	}})
	negation := &Expression{Operator: OperatorNot, Operands: []*Expression{newPhrase("x", "y")}}
	addSearch("negation", Search{Kind: SearchText, Pattern: `NOT "x y"`, Expression: negation, PageSize: 9, Pages: []SearchPage{
		{Version: 4, Total: 4, TotalBytes: 10, Hits: []Hit{{"d/b", 3, 2, 0}, {"d/m", 3, 4, 0}, {"d/raw", 3, 2, 0}, {"o", 1, 3, 0}}},
	}})
	// None of the four texts contains raw, so that word in a name scores ln(1 + 4.5/0.5).
	addSearch("name", Search{Kind: SearchText, Pattern: "raw", Expression: newPhrase("raw"), PageSize: 9, Pages: []SearchPage{
		{Version: 4, Total: 1, TotalBytes: 3, Hits: []Hit{{"d/raw", 3, 2, math.Ln10}}},
	}})
	s.addOperation("refused", Operation{Kind: KindSearch, Search: &Search{Kind: SearchPrefix}, Error: ErrorIndexUnavailable})
	s.addOperation("watch", Operation{Kind: KindWatch, Snapshot: 2, Watch: &Watch{Prefix: "d/", Events: []WatchEvent{
		{Version: 3}, {Version: 4, Changes: []Object{{Key: "d/c"}, newTextObject("d/m", 4, "y z")}},
	}}})
	s.addOperation("fresh watch", Operation{Kind: KindWatch, IsFresh: true, Snapshot: 4, Watch: &Watch{Events: []WatchEvent{{Version: 4}}}})
	s.addOperation("final", newFinalRead(4, newTextObject("d/a", 2, "x y"), newTextObject("d/b", 2, "x x"), newTextObject("d/m", 4, "y z"),
		newObject("d/raw", 2, "x y"), newTextObject("d/s/a", 2, "x y"), newObject("o", 3, "O")))
	return s
}

func TestValidSearchesAndWatchesPass(t *testing.T) {
	s := newIndexScript()
	s.addOperation("truncated", Operation{Kind: KindWatch, Snapshot: 2, Watch: &Watch{}, Error: ErrorJournalTruncated})
	s.byName["truncated"].End, s.byName["text"].Error = 2*time.Minute, ErrorSnapshotTooOld
	if report := s.checkFile(t); report.ViolationCount > 0 {
		t.Fatal(report)
	}
}

func TestEarlyExpiryOfAPageTokenFails(t *testing.T) {
	for name, test := range map[string]struct {
		pageStart, end time.Duration
		expectedCount  int
	}{
		"at once":                        {time.Second, 2 * time.Second, 1},
		"after a pause of the client":    {19 * time.Second, 20 * time.Second, 1},
		"after the timeout of a restore": {time.Second, time.Second + restoreTimeout, 0},
	} {
		s := newIndexScript()
		operation := s.byName["text"]
		s.header.SnapshotWindow, operation.Error, operation.Search.FailedPageStart, operation.End = time.Minute, ErrorSnapshotTooOld, test.pageStart, test.end
		if report := s.checkFile(t); report.ViolationCount != test.expectedCount {
			t.Errorf("%s: %v, expected %d violations", name, report, test.expectedCount)
		}
	}
}

func TestDoctoredSearchOrWatchFails(t *testing.T) {
	for _, test := range []struct {
		name      string
		rule      Rule
		operation string
		doctor    func(*Operation)
	}{
		{"coverage is overstated", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Pages[0].Version, o.Search.Pages[1].Version = 4, 4 }},
		{"an empty answer lacks a key", RuleSearchAnswer, "empty", func(o *Operation) { o.Search.Pattern = "d/m" }},
		{"both names of a move are shown", RuleSearchAnswer, "negation", func(o *Operation) {
			o.Search.Pages[0].Hits = slices.Insert(o.Search.Pages[0].Hits, 1, Hit{"d/c", 3, 2, 0})
		}},
		{"a page repeats a hit", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Pages[1].Hits[0].Key = "d/a" }},
		{"a page skips a hit", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Pages = o.Search.Pages[:1]; o.Search.Pages[0].Hits[1].Key = "d/s/a" }},
		{"a page is short", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Hits = o.Search.Pages[0].Hits[:1] }},
		{"the answer ends early", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].HasNextPage = false }},
		{"keys are out of order", RuleSearchAnswer, "path", func(o *Operation) { slices.Reverse(o.Search.Pages[0].Hits) }},
		{"scores are out of order", RuleSearchAnswer, "text", func(o *Operation) { slices.Reverse(o.Search.Pages[0].Hits) }},
		{"a tie is not in key order", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Hits[1].Key = "d/s/a" }},
		{"a score is wrong", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Hits[0].Score *= 1.000001 }},
		{"a binary object is a hit", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Hits[1].Key = "d/raw" }},
		{"a name is not searched", RuleSearchAnswer, "name", func(o *Operation) { o.Search.Pages[0] = SearchPage{Version: 4} }},
		{"a name has no score", RuleSearchAnswer, "name", func(o *Operation) { o.Search.Pages[0].Hits[0].Score = 0 }},
		{"a parent segment matches", RuleSearchAnswer, "name", func(o *Operation) { o.Search.Expression = newPhrase("d") }},
		{"a negated name is a hit", RuleSearchAnswer, "negation", func(o *Operation) {
			o.Search.Expression.Operands[0] = &Expression{Operator: OperatorOr, Operands: []*Expression{newPhrase("x", "y"), newPhrase("m")}}
		}},
		{"a hit has an old version", RuleSearchAnswer, "negation", func(o *Operation) { o.Search.Pages[0].Hits[1].Version = 2 }},
		{"a hit has a wrong size", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Pages[1].Hits[0].Size++ }},
		{"a later total is wrong", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Pages[1].Total++ }},
		{"the total bytes are wrong", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].TotalBytes++ }},
		{"the scope is ignored", RuleSearchAnswer, "path", func(o *Operation) { o.Search.Scope = "d/s/" }},
		{"a page before a refusal is wrong", RuleSearchAnswer, "text", func(o *Operation) { o.Error, o.Search.Pages[0].Total = ErrorSnapshotTooOld, 4 }},
		{"the unindexed count is wrong", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Unindexed = new(int64(99)) }},
		{"a binary object counts as indexed", RuleSearchAnswer, "text", func(o *Operation) { o.Search.Pages[0].Unindexed = new(int64) }},
		{"there is no page", RuleSearchAnswer, "refused", func(o *Operation) { o.Error = "" }},
		{"pages differ in version", RuleSearchVersion, "path", func(o *Operation) { o.Search.Pages[1].Version = 2 }},
		{"the minimum version is ignored", RuleSearchVersion, "path", func(o *Operation) { o.Search.MinVersion = 4 }},
		{"an empty answer has no version", RuleSearchVersion, "empty", func(o *Operation) { o.Search.MinVersion, o.Search.Pages[0].Version = 0, 0 }},
		{"the version does not exist", RuleDenseVersions, "empty", func(o *Operation) { o.Search.Pages[0].Version = 5 }},
		{"a first page is too old", RuleErrorCode, "refused", func(o *Operation) { o.Error = ErrorSnapshotTooOld }},
		{"a valid query is refused", RuleErrorCode, "refused", func(o *Operation) { o.Error = ErrorInvalidArgument }},

		{"a transaction is skipped", RuleWatchEvents, "watch", func(o *Operation) { o.Snapshot = 1 }},
		{"progress hides a transaction", RuleWatchEvents, "watch", func(o *Operation) { o.Watch.Events[1].Changes = nil }},
		{"a transaction is repeated", RuleWatchEvents, "watch", func(o *Operation) { o.Watch.Events = append(o.Watch.Events, o.Watch.Events[1]) }},
		{"the start is repeated", RuleWatchEvents, "watch", func(o *Operation) { o.Snapshot, o.Watch.Events = 4, o.Watch.Events[1:] }},
		{"events are out of order", RuleWatchEvents, "watch", func(o *Operation) { slices.Reverse(o.Watch.Events) }},
		{"a transaction is partial", RuleWatchEvents, "watch", func(o *Operation) { o.Watch.Events[1].Changes = o.Watch.Events[1].Changes[1:] }},
		{"a change is outside the prefix", RuleWatchEvents, "watch", func(o *Operation) { o.Watch.Events[0].Changes = []Object{newObject("o", 3, "O")} }},
		{"a change has a wrong hash", RuleWatchEvents, "watch", func(o *Operation) { o.Watch.Events[1].Changes[1].Hash = "x y" }},
		{"a fresh watch starts early", RuleFreshSnapshot, "fresh watch", func(o *Operation) { o.Snapshot, o.Watch.Events = 3, nil }},
		{"the journal is truncated early", RuleExpiry, "watch", func(o *Operation) { o.Error = ErrorJournalTruncated }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newIndexScript()
			test.doctor(s.byName[test.operation])
			report, line := s.checkFile(t), 2+slices.Index(s.operations, s.byName[test.operation])
			if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == test.rule && v.Line == line }) {
				t.Errorf("expected a violation of %s at line %d:\n%v", test.rule, line, report)
			}
		})
	}
}

func TestGlobTranslation(t *testing.T) {
	for _, test := range []struct{ glob, matchingKey, otherKey string }{
		{"a/*", "a/é", "a/b/c"}, {"a/**/c", "a/c", "a/bc"}, {"a**", "a/b/c", "b"}, {"?/b", "é/b", "ab/b"},
		{"a[!b-c]d", "aad", "a/d"}, {"{a,b/c}.d", "b/c.d", "a_d"}, {`\*,é`, "*,é", "a,é"},
	} {
		glob, err := compileGlob(test.glob)
		if err != nil || !glob.MatchString(test.matchingKey) || glob.MatchString(test.otherKey) {
			t.Errorf("glob %q became %v with error %v; it must match %q and not %q", test.glob, glob, err, test.matchingKey, test.otherKey)
		}
	}
}

package tracing

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

var baseTime = time.Unix(1_000_000, 0)

func newSpan(name string, start, end int) Span {
	return Span{Name: name, StartTime: baseTime.Add(time.Duration(start)), EndTime: baseTime.Add(time.Duration(end))}
}

func TestAttributeTime(t *testing.T) {
	for name, test := range map[string]struct {
		spans    []Span
		expected []Stage
	}{
		"nested":       {[]Span{newSpan("inner", 2, 5), newSpan("outer", 1, 9)}, []Stage{{"request", 0, 2}, {"outer", 0, 5}, {"inner", 0, 3}}},
		"equal":        {[]Span{newSpan("inner", 0, 10), newSpan("outer", 0, 10)}, []Stage{{"inner", 0, 10}}},
		"concurrent":   {[]Span{newSpan("fast", 0, 6), newSpan("slow", 0, 10)}, []Stage{{"fast", 0, 6}, {"slow", 0, 4}}},
		"hedge wins":   {[]Span{newSpan("hedge", 7, 9), newSpan("first", 0, 10)}, []Stage{{"first", 0, 8}, {"hedge", 0, 2}}},
		"hedge loses":  {[]Span{newSpan("first", 0, 9), newSpan("hedge", 7, 10)}, []Stage{{"first", 0, 9}, {"hedge", 0, 1}}},
		"before start": {[]Span{newSpan("shared", -5, 4)}, []Stage{{"shared", 0, 4}, {"request", 0, 6}}},
	} {
		if stages := AttributeTime(append(test.spans, newSpan("request", 0, 10))); !slices.Equal(stages, test.expected) {
			t.Errorf("%s: the stages are %v, expected %v", name, stages, test.expected)
		}
	}
}

func TestStagesAddUpToRequest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		instant := rapid.IntRange(-5, 25)
		spans := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Span {
			return newSpan(rapid.StringMatching("[a-c]").Draw(t, "name"), instant.Draw(t, "start"), instant.Draw(t, "end"))
		})).Draw(t, "spans")
		var total time.Duration
		for _, stage := range AttributeTime(append(spans, newSpan("request", 0, 20))) {
			if total += stage.Duration; stage.Duration <= 0 {
				t.Fatalf("stage %v is not positive", stage)
			}
		}
		if total != 20 {
			t.Fatalf("the stages add up to %d, expected 20", total)
		}
	})
}

func TestGroupSharesSpansUntilFinish(t *testing.T) {
	var group Group
	members := []*Trace{NewTrace(1), NewTrace(1)}
	if group.AddMember(nil); GetTrace(group.Attach(t.Context())) != nil {
		t.Fatal("a group without traced members has a trace")
	}
	group.AddMember(members[0])
	group.AddMember(members[1])
	ctx := group.Attach(t.Context())
	StartSpan(ctx, "shared").End()
	group.Finish()
	StartSpan(ctx, "late").End()
	for _, member := range members {
		if spans := member.Finish("request"); len(spans) != 2 || spans[0].Name != "shared" || spans[0].NodeID != 1 {
			t.Errorf("a member has %v, expected the shared span and its own", spans)
		}
	}
}

func TestSpanCountIsBounded(t *testing.T) {
	trace := NewTrace(1)
	for range 2 * maxSpanCount {
		trace.AddSpanSinceLast("retry")
	}
	if spans := trace.Finish("request"); len(spans) != maxSpanCount || spans[maxSpanCount-1].Name != "request" {
		t.Errorf("the trace has %d spans, expected %d with the request last", len(spans), maxSpanCount)
	}
}

func TestClockOffsetSeparatesRequestFromReply(t *testing.T) {
	var offset ClockOffset
	for index, call := range []struct{ clockOffset, request, reply, expected time.Duration }{
		{time.Hour, 1 * time.Millisecond, 1 * time.Millisecond, 1 * time.Millisecond},
		{time.Hour, 9 * time.Millisecond, 1 * time.Millisecond, 9 * time.Millisecond},
		{time.Hour, 1 * time.Millisecond, 7 * time.Millisecond, 1 * time.Millisecond},
		// The server's clock has stepped.
		{-time.Hour, 2 * time.Millisecond, 2 * time.Millisecond, 2 * time.Millisecond},
		{-time.Hour, 8 * time.Millisecond, 2 * time.Millisecond, 8 * time.Millisecond},
	} {
		sendTime := baseTime.Add(time.Duration(index) * time.Second)
		if delay := offset.estimateRequestDelay(sendTime, sendTime.Add(call.clockOffset+call.request), call.request+call.reply); delay != call.expected {
			t.Errorf("call %d has a request delay of %v, expected %v", index, delay, call.expected)
		}
	}
}

func FuzzAddCall(f *testing.F) {
	report := EncodeReport([]Span{newSpan("work", 2, 5), newSpan("Read", 0, 10)})
	for length := range len(report) + 1 {
		f.Add(report[:length])
	}
	f.Fuzz(func(t *testing.T, report []byte) {
		synctest.Test(t, func(t *testing.T) {
			trace, sendTime := NewTrace(0), time.Now()
			time.Sleep(time.Second)
			trace.AddCall(NewCallNames("Read"), 1, sendTime, report, new(ClockOffset))
			for _, span := range trace.Finish("request") {
				if span.StartTime.Before(sendTime) || span.EndTime.After(time.Now()) {
					t.Errorf("span %v lies outside its call", span)
				}
			}
		})
	})
}

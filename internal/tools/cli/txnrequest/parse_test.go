package txnrequest

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const sampleRequest = `{"id": "request-8f2c", "snapshot": 1042,
 "reads": [{"prefix": "acme/inbox/"}, {"key": "acme/inbox.manifest"}],
 "writes": [{"op": "move", "from": "acme/inbox/é.txt", "to": "acme/archive/\ud83d\ude00\ufffd\\ud800"},
            {"op": "put", "key": "acme/inbox.manifest", "text": "5 files", "file": null},
            {"op": "put", "key": "acme/inbox/b.mp4", "file": "b.mp4"},
            {"op": "delete", "key": "acme/inbox/c", "recursive": true}]}
`

func TestParseAcceptsEveryEncodingAndLineEnding(t *testing.T) {
	expected := &Request{
		ID: "request-8f2c", Snapshot: 1042,
		Reads: []Read{{Key: "acme/inbox/", IsPrefix: true}, {Key: "acme/inbox.manifest"}},
		Writes: []Write{
			{Operation: OperationMove, From: "acme/inbox/é.txt", To: "acme/archive/😀\ufffd\\ud800"},
			{Operation: OperationPut, Key: "acme/inbox.manifest", Text: "5 files"},
			{Operation: OperationPut, Key: "acme/inbox/b.mp4", File: "b.mp4"},
			{Operation: OperationDelete, Key: "acme/inbox/c", IsRecursive: true},
		},
	}
	for _, textEncoding := range []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		for _, lineEnding := range []string{"\n", "\r\n"} {
			input, err := textEncoding.NewEncoder().String(strings.ReplaceAll(sampleRequest, "\n", lineEnding))
			if err != nil {
				t.Fatal(err)
			}
			if actual, err := Parse(strings.NewReader(input)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("%v with %q: Parse = %+v, %v; expected %+v", textEncoding, lineEnding, actual, err, expected)
			}
		}
	}
}

func TestParseAcceptsTheTopLevelAsARecursiveDestination(t *testing.T) {
	request, err := Parse(strings.NewReader(`{"writes": [{"op": "copy", "from": "acme", "to": "", "recursive": true, "allow_whole_store": true}]}`))
	if expected := []Write{{Operation: OperationCopy, From: "acme", IsRecursive: true, AllowsWholeStore: true}}; err != nil || !reflect.DeepEqual(request.Writes, expected) {
		t.Errorf("Parse = %+v, %v; expected the writes %+v", request, err, expected)
	}
}

func TestParseErrorsNameTheFieldAndPosition(t *testing.T) {
	for _, testCase := range []struct{ input, expectedMessage string }{
		{" \r\n", "request is empty"},
		{`[]`, "request (line 1, column 1): expected an object, found an array"},
		{`{}`, `missing field "writes"`},
		{"{\"writes\": [\n  {},\n]}", "(line 3, column 1): not valid JSON"},
		{`{"writes": []} {}`, "(line 1, column 16): not valid JSON"},
		{`{"writes": [`, "unexpected end of JSON input"},
		{"{\"id\": \"é\xe9\"}", "(line 1, column 10): byte 0xe9 is not valid UTF-8"},
		{"{\r\n  \"read\": []}", `request (line 2, column 3): unknown field "read"`},
		{`{"Writes": []}`, `unknown field "Writes"`},
		{`{"reads": [], "reads": []}`, `(line 1, column 15): duplicate field "reads"`},
		{`{"id": 7}`, "id (line 1, column 8): expected a string, found a number"},
		{`{"id": ""}`, "has 0 bytes"},
		{`{"id": "` + strings.Repeat("x", 129) + `"}`, "has 129 bytes"},
		{`{"snapshot": "7"}`, "snapshot (line 1, column 14): expected a version number, found a string"},
		{`{"snapshot": 1.5}`, "positive integer, found 1.5"},
		{`{"snapshot": 0}`, "positive integer, found 0"},
		{`{"reads": [{"key": "a"}], "writes": []}`, `reads need "snapshot"`},
		{`{"reads": [{"key": "a", "prefix": "b"}]}`, "reads[0] (line 1, column 12): expected exactly one"},
		{`{"reads": [{"key": null}]}`, "expected exactly one"},
		{`{"reads": [{"key": "\ud800"}]}`, `reads[0].key (line 1, column 20): \ud800 is an unpaired surrogate`},
		{`{"writes": {}}`, "expected an array, found an object"},
		{`{"writes": [null]}`, "writes[0] (line 1, column 13): expected an object, found null"},
		{`{"writes": [{"key": "a"}]}`, `missing field "op"`},
		{`{"writes": [{"op": "delete", "key": "a"}, {"op": "rename"}]}`, `writes[1].op (line 1, column 50): unknown operation "rename"`},
		{`{"writes": [{"op": "delete", "key": ""}]}`, "writes[0].key (line 1, column 37): key is empty"},
		{`{"writes": [{"op": "move", "from": "a", "to": "", "recursive": true}]}`, `writes[0].to (line 1, column 47): the prefix is empty`},
		{`{"writes": [{"op": "delete", "key": "", "recursive": true}]}`, `add "allow_whole_store": true`},
		{`{"writes": [{"op": "delete", "key": "", "allow_whole_store": true}]}`, "key is empty"},
		{`{"writes": [{"op": "move", "from": "a", "to": ""}]}`, "writes[0].to (line 1, column 47): key is empty"},
		{`{"writes": [{"op": "move", "from": "a"}]}`, `a move needs the field "to"`},
		{`{"writes": [{"op": "delete", "key": "a", "text": ""}]}`, `a delete has no field "text"`},
		{`{"writes": [{"op": "put", "key": "a"}]}`, `exactly one of "text" and "file"`},
		{`{"writes": [{"op": "put", "key": "a", "text": "", "file": "b"}]}`, `exactly one of "text" and "file"`},
		{`{"writes": [{"sha256": "abc"}]}`, "expected 64 hexadecimal digits"},
		{`{"writes": [{"metadata": {"pages": 3}}]}`, "writes[0].metadata.pages (line 1, column 36): expected a string"},
		{`{"writes": [{"overwrite": "yes"}]}`, "expected true or false, found a string"},
	} {
		_, err := Parse(strings.NewReader(testCase.input))
		if !errcode.Has(err, errcode.InvalidArgument) || !strings.Contains(err.Error(), testCase.expectedMessage) {
			t.Errorf("Parse(%q) = %v; expected invalid_argument with %q", testCase.input, err, testCase.expectedMessage)
		}
	}
}

func TestParsePreservesAnyKeyAndText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, text := rapid.StringN(1, -1, 1024).Draw(t, "key"), rapid.String().Draw(t, "text")
		input, err := json.Marshal(map[string]any{"writes": []any{map[string]string{"op": "put", "key": key, "text": text}}})
		if err != nil {
			t.Fatal(err)
		}
		request, err := Parse(strings.NewReader(string(input)))
		if err != nil || request.Writes[0].Key != key || request.Writes[0].Text != text {
			t.Fatalf("Parse(%s) = %+v, %v", input, request, err)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(sampleRequest)
	f.Add("\xff\xfe{\x00}\x00")
	f.Add(`{"writes": [{"op": "put", "key": "\udc00", "metadata": {"a": null}, "sha256": "00", "overwrite": false}]}`)
	f.Fuzz(func(t *testing.T, input string) {
		request, err := Parse(strings.NewReader(input))
		if err != nil && !errcode.Has(err, errcode.InvalidArgument) {
			t.Fatalf("error %v is not invalid_argument", err)
		}
		if err == nil && len(request.Reads) > 0 && request.Snapshot == 0 {
			t.Fatal("accepted reads without a snapshot")
		}
	})
}

package quire

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// generateObjectInfo returns the same description in both representations.
func generateObjectInfo(t *rapid.T) (*quirev1.ObjectInfo, ObjectInfo) {
	info := ObjectInfo{
		Key:         rapid.StringN(1, 20, -1).Draw(t, "key"),
		Size:        rapid.Int64Range(0, MaxObjectBytes).Draw(t, "size"),
		SHA256:      [32]byte(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "sha256")),
		Version:     rapid.Uint64().Draw(t, "version"),
		ContentType: rapid.String().Draw(t, "contentType"),
	}
	if rapid.Bool().Draw(t, "hasMetadata") {
		info.Metadata = rapid.MapOfN(rapid.String(), rapid.String(), 1, 3).Draw(t, "metadata")
	}
	return &quirev1.ObjectInfo{
		Key: info.Key, Size: uint64(info.Size), Sha256: info.SHA256[:], Version: info.Version, ContentType: info.ContentType, Metadata: info.Metadata,
	}, info
}

func TestDecoderReadsTheGeneratedEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := readResponse{snapshot: rapid.Uint64().Draw(t, "snapshot"), gets: []value{{}}}
		message := &quirev1.ReadResponse{Snapshot: expected.snapshot, Gets: []*quirev1.GetResult{{}}}
		for range rapid.IntRange(0, 3).Draw(t, "operationCount") {
			infoMessage, info := generateObjectInfo(t)
			body := rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "body")
			message.Gets = append(message.Gets, &quirev1.GetResult{Object: infoMessage, Body: body})
			expected.gets = append(expected.gets, value{info: info, body: body, storedKey: info.Key})

			page := listPage{nextStart: rapid.String().Draw(t, "nextStart")}
			result := &quirev1.ListResult{NextStart: []byte(page.nextStart)}
			for range rapid.IntRange(0, 3).Draw(t, "itemCount") {
				infoMessage, info := generateObjectInfo(t)
				result.Entries, page.entries = append(result.Entries, infoMessage), append(page.entries, info)
				result.Prefixes = append(result.Prefixes, &quirev1.ChildPrefix{Prefix: info.ContentType, Witness: info.Key})
				page.children = append(page.children, childPrefix{prefix: info.ContentType, witness: info.Key})
			}
			message.Lists, expected.pages = append(message.Lists, result), append(expected.pages, page)
		}
		encoded, _ := message.MarshalVT()
		var actual readResponse
		if err := actual.UnmarshalVTUnsafe(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		for _, get := range actual.gets {
			if cap(get.body) != len(get.body) {
				t.Fatalf("a body of %d bytes has capacity %d, so an append would overwrite the frame", len(get.body), cap(get.body))
			}
		}
	})
}

// encodeFolderResponse returns the response to the read of a folder transaction.
func encodeFolderResponse(entryCount int) []byte {
	result := &quirev1.ListResult{}
	for index := range entryCount {
		result.Entries = append(result.Entries, &quirev1.ObjectInfo{
			Key: fmt.Sprintf("acme/inbox/quarterly-report-%02d.txt", index), Size: 2048, Sha256: bytes.Repeat([]byte{1}, 32),
			Version: 1_000_000, ContentType: "text/plain; charset=utf-8",
		})
	}
	manifest := &quirev1.GetResult{Object: result.Entries[0], Body: make([]byte, 512)}
	encoded, _ := (&quirev1.ReadResponse{Snapshot: 1_000_000, Gets: []*quirev1.GetResult{manifest}, Lists: []*quirev1.ListResult{result}}).MarshalVT()
	return encoded
}

func TestDecoderAllocatesPerPageAndNotPerEntry(t *testing.T) {
	encoded := encodeFolderResponse(1000)
	if allocationCount := testing.AllocsPerRun(10, func() { _ = new(readResponse).UnmarshalVTUnsafe(encoded) }); allocationCount > 8 {
		t.Fatalf("decoding 1,000 entries took %v allocations, expected at most 8", allocationCount)
	}
}

func FuzzDecodeReadResponse(f *testing.F) {
	f.Add(encodeFolderResponse(3))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var response readResponse
		if response.UnmarshalVTUnsafe(encoded) != nil {
			return
		}
		for _, get := range response.gets {
			if get.info.Size < 0 {
				t.Fatalf("decoded the size %d", get.info.Size)
			}
		}
	})
}

func BenchmarkDecodeFolderResponse(b *testing.B) {
	encoded := encodeFolderResponse(50)
	b.Run("direct", func(b *testing.B) {
		for b.Loop() {
			_ = new(readResponse).UnmarshalVTUnsafe(encoded)
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = new(quirev1.ReadResponse).UnmarshalVTUnsafe(encoded)
		}
	})
}

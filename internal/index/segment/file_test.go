package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/testing/faultfs"

	"github.com/palisade-docs/quire/internal/base/codec"
)

func encodeFile(t failer, s *Segment) []byte {
	fs := vfs.NewMem()
	requireNoError(t, s.WriteFile(fs, "segment"))
	file, err := fs.Open("segment")
	requireNoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	return content
}

// readContent opens content as a file and reads it in every way. It returns the first error.
func readContent(t failer, content []byte) error {
	fs := vfs.NewMem()
	file, err := fs.Create("segment", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	requireNoError(t, errors.Join(err, file.Close()))
	s, err := Open(fs, "segment")
	if err != nil {
		return err
	}
	defer s.Release()
	var terms TermIterator
	var postings PostingIterator
	terms.Reset(s)
	postings.Reset(s)
	for hasTerm := terms.Seek([]byte("s")); hasTerm; hasTerm = terms.Next() {
		if postings.Start(terms.Info); postings.Seek(uint32(s.GetDocumentCount()) * 9 / 10) {
			postings.StartPositions()
			postings.SeekPosition(1000)
		}
	}
	PlanMerge([]*Segment{s}, s.documents)
	_, mergeErr := Merge(context.Background(), []*Segment{s}, nil, MergeOutput{})
	return errors.Join(mergeErr, terms.Err(), postings.Err())
}

func TestDamageIsReported(t *testing.T) {
	content := encodeFile(t, buildSegment(t, generateBodies(300, 10)))
	requireNoError(t, readContent(t, content))
	for offset := len(content) - 1; offset >= 0; offset -= 1 + min(50, (len(content)-offset)/32) {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		if err := readContent(t, damaged); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit flip at offset %d: error %v, expected ErrCorrupt", offset, err)
		}
		if err := readContent(t, content[:offset]); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("truncation at offset %d: error %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestUnreadableFileIsDamaged(t *testing.T) {
	device := &faultfs.Device{}
	fs := device.Mount(vfs.NewMem())
	requireNoError(t, buildSegment(t, generateBodies(3, 10)).WriteFile(fs, "segment"))
	info, err := fs.Stat("segment")
	requireNoError(t, err)
	device.SetUnreadable("segment", info.Size()-1)
	if _, err := Open(fs, "segment"); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
}

func TestFilesSurvivePowerLoss(t *testing.T) {
	fs, bodies := vfs.NewCrashableMem(), generateBodies(2000, 100)
	s := buildSegment(t, bodies)
	for path, write := range map[string]func(path string) error{
		"written": func(path string) error { return s.WriteFile(fs, path) },
		"merged": func(path string) error {
			_, err := Merge(t.Context(), []*Segment{s}, nil, MergeOutput{FS: fs, Path: path})
			return err
		},
	} {
		requireNoError(t, write(path))
		reopened, err := Open(fs.CrashClone(vfs.CrashCloneCfg{}), path)
		requireNoError(t, err)
		requireNoError(t, reopened.Verify(t.Context()))
		checkSegment(t, reopened, bodies)
	}
}

// FuzzRead changes bytes and repairs the checksums, so that the decoders see malformed input.
func FuzzRead(f *testing.F) {
	original := buildSegment(f, generateBodies(400, 3))
	f.Add(uint16(0), []byte{0xff}, false)
	f.Add(uint16(3), []byte{0x80, 0}, true)
	f.Add(uint16(len(original.body)-20), bytes.Repeat([]byte{0xff}, 12), false)
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, isInMetadata bool) {
		s := &Segment{
			ids: original.ids, tokenCounts: original.tokenCounts, blocks: original.blocks, firstTerms: original.firstTerms,
			bodyBytes: original.bodyBytes, body: bytes.Clone(original.body),
		}
		if !isInMetadata {
			copy(s.body[int(offset)%len(s.body):], patch)
		}
		content := encodeFile(t, s)
		if tail := content[len(s.body) : len(content)-4]; isInMetadata {
			copy(tail[int(offset)%len(tail):], patch)
			binary.LittleEndian.PutUint32(content[len(content)-4:], codec.ComputeChecksum(tail))
		}
		if err := readContent(t, content); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("error %v, expected ErrCorrupt", err)
		}
	})
}

package feed

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	fetchMethod     = transport.NewMethod[feedpb.FetchRequest, feedpb.FetchResponse]("feed.Fetch", transport.LaneBundle).WithOptionalPayload()
	subscribeMethod = transport.NewMethod[feedpb.SubscribeRequest, feedpb.Empty]("feed.Subscribe", transport.LaneBundle).WithReceiverTimeout()
	frameMethod     = transport.NewMethod[feedpb.Frame, feedpb.Empty]("feed.Frame", transport.LaneBundle).WithReceiverTimeout()
)

// minCommitBytes is the size of an encoded commit whose varints have one byte each.
const minCommitBytes = 4 + 8 + len(object.BundleHash{})

// Commit names the bundle of one committed transaction.
type Commit struct {
	Version keyspace.Version
	// TimeMs is object.Commit.TimeMs.
	TimeMs uint64
	Bundle object.BundleRef
	// Content is a verified bundle with every mutation in the requested ranges, or nil if the voter did not send one.
	Content []byte
}

// Page lists every commit in (Request.After, Through] that writes into Request.Ranges. It may list others.
type Page struct {
	// Commits are in version order.
	Commits []Commit
	Through keyspace.Version
}

func appendCommit(buffer []byte, commit Commit) []byte {
	buffer = binary.AppendUvarint(buffer, commit.Version)
	buffer = binary.AppendUvarint(buffer, commit.TimeMs)
	buffer = binary.AppendUvarint(buffer, commit.Bundle.Batch.GroupID)
	buffer = binary.LittleEndian.AppendUint64(buffer, commit.Bundle.Batch.BatchID)
	buffer = binary.AppendUvarint(buffer, uint64(commit.Bundle.Index))
	return append(buffer, commit.Bundle.Hash[:]...)
}

func readCommit(reader *codec.Reader) Commit {
	commit := Commit{
		Version: reader.ReadUvarint(),
		TimeMs:  reader.ReadUvarint(),
		Bundle: object.BundleRef{
			Batch: object.BatchRef{GroupID: reader.ReadUvarint(), BatchID: reader.ReadUint64()},
			Index: uint32(reader.ReadUvarint()),
		},
	}
	copy(commit.Bundle.Hash[:], reader.ReadFixed(len(commit.Bundle.Hash)))
	return commit
}

// decodeCommits sets the Content of the first commits to bundles, without verification.
func decodeCommits(encoded []byte, bundles [][]byte) ([]Commit, error) {
	commits := make([]Commit, 0, len(encoded)/minCommitBytes)
	reader := codec.NewReader(encoded)
	for len(reader.GetRemaining()) > 0 {
		commit := readCommit(&reader)
		if len(commits) < len(bundles) {
			commit.Content = bundles[len(commits)]
		}
		commits = append(commits, commit)
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("feed page of %d bytes: %w", len(encoded), err)
	}
	return commits, nil
}

// appendFrameEntry appends commit with its Content. Bit (i mod 64) of filterMask is set if it may write into filter i.
func appendFrameEntry(buffer []byte, commit Commit, filterMask uint64) []byte {
	return codec.AppendBytes(binary.AppendUvarint(appendCommit(buffer, commit), filterMask), commit.Content)
}

func readFrameEntry(reader *codec.Reader) (commit Commit, filterMask uint64) {
	commit, filterMask = readCommit(reader), reader.ReadUvarint()
	commit.Content = reader.ReadBytes()
	return commit, filterMask
}

var entryBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireEntryBuffer() []byte { return *entryBufferPool.Get().(*[]byte) }

// compressEntries replaces the entries of frame with their S2 block, and recycles their buffer.
func compressEntries(frame *feedpb.Frame) {
	buffer := frame.Entries[:0]
	if frame.Entries = s2.Encode(nil, frame.Entries); cap(buffer) > 0 && cap(buffer) <= 2*fullFrameBytes {
		entryBufferPool.Put(&buffer)
	}
}

func decompressEntries(block []byte) ([]byte, error) {
	if length, _ := s2.DecodedLen(block); length > maxWindowBytes {
		return nil, fmt.Errorf("feed frame has %d bytes of entries, expected at most %d", length, maxWindowBytes)
	}
	return s2.Decode(nil, block)
}

package outcomestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// Voters flush and merge at different versions, so a transfer may begin within one run of each side. The sender streams the
// later decisions of its run as frames: a length, a block of items, and a checksum of both. An empty block ends them.
const (
	frameLengthBytes = 4
	maxFrameBytes    = 2 * targetBlockBytes
)

// ErrOwnRun is wrapped by an error of Restore that concerns the store's own runs, and not the stream.
var ErrOwnRun = errors.New("rewrite a stored run")

// suffixReader yields the frames of the decisions of run from firstVersion on.
type suffixReader struct {
	run          *run
	firstVersion keyspace.Version
	// cursor is nil until the first Read.
	cursor *runCursor
	frame  []byte
	unread bytes.Reader
	isDone bool
}

func (r *suffixReader) Read(buffer []byte) (int, error) {
	if r.cursor == nil {
		if err := r.run.loadMetadata(); err != nil {
			return 0, err
		}
		r.cursor = r.run.seekBlock(Key{})
	}
	if r.unread.Len() == 0 && !r.isDone {
		if r.encodeFrame(); r.cursor.err != nil {
			return 0, r.cursor.err
		}
		r.isDone = len(r.frame) == frameLengthBytes+checksumBytes
		r.unread.Reset(r.frame)
	}
	return r.unread.Read(buffer)
}

func (r *suffixReader) encodeFrame() {
	frame := binary.LittleEndian.AppendUint32(r.frame[:0], 0)
	for previousSnapshot := uint64(0); len(frame) < targetBlockBytes && r.cursor.err == nil && r.cursor.advance(); {
		if it := r.cursor.item; it.value.Version >= r.firstVersion {
			frame, previousSnapshot = appendItem(frame, it, previousSnapshot, r.firstVersion), it.key.snapshot
		}
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameLengthBytes))
	r.frame = binary.LittleEndian.AppendUint32(frame, codec.ComputeChecksum(frame))
}

// receiveSuffix writes the decisions of a suffixReader to a run.
func (s *Store) receiveSuffix(source io.Reader, remoteInfo *certifierpb.OutcomeRun, firstVersion keyspace.Version) (*run, error) {
	info := &certifierpb.OutcomeRun{Level: remoteInfo.Level, MinVersion: firstVersion, MaxVersion: remoteInfo.MaxVersion}
	return s.writeRun(info, func(writer *runWriter) error {
		for buffer := make([]byte, maxFrameBytes); ; {
			block, err := readFrame(source, buffer)
			if err != nil || len(block) == 0 {
				return err
			}
			for reader, it := codec.NewReader(block), (item{}); len(reader.GetRemaining()) > 0; writer.add(it) {
				if it = readItem(&reader, it.key.snapshot, firstVersion); reader.Err() != nil {
					return fmt.Errorf("decode a frame of the snapshot: %w", reader.Err())
				}
			}
		}
	})
}

// readFrame returns the verified block of the next frame, in buffer.
func readFrame(source io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(source, buffer[:frameLengthBytes]); err != nil {
		return nil, fmt.Errorf("read a frame of the snapshot: %w", err)
	}
	end := frameLengthBytes + uint64(binary.LittleEndian.Uint32(buffer))
	if end+checksumBytes > uint64(len(buffer)) {
		return nil, fmt.Errorf("a frame of the snapshot has %d bytes, expected at most %d", end+checksumBytes, len(buffer))
	}
	if _, err := io.ReadFull(source, buffer[frameLengthBytes:end+checksumBytes]); err != nil {
		return nil, fmt.Errorf("read a frame of the snapshot: %w", err)
	}
	if codec.ComputeChecksum(buffer[:end]) != binary.LittleEndian.Uint32(buffer[end:]) {
		return nil, fmt.Errorf("a frame of the snapshot fails the checksum of its %d bytes", end)
	}
	return buffer[frameLengthBytes:end], nil
}

// selectRunsBefore returns runs with exactly the stored decisions below endVersion. It rewrites the one that has later ones too.
func (s *Store) selectRunsBefore(endVersion keyspace.Version) ([]*run, error) {
	runs := slices.DeleteFunc(slices.Clone(s.runs), func(r *run) bool { return r.info.MinVersion >= endVersion })
	if len(runs) == 0 || runs[len(runs)-1].info.MaxVersion < endVersion {
		return runs, nil
	}
	runs, last := runs[:len(runs)-1], runs[len(runs)-1]
	info := &certifierpb.OutcomeRun{Level: last.info.Level, MinVersion: last.info.MinVersion, MaxVersion: endVersion - 1}
	prefix, err := s.rewriteRuns(context.Background(), []*run{last}, info, func(it item) bool { return it.value.Version < endVersion })
	if err != nil {
		return nil, err
	}
	return append(runs, prefix), nil
}

package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The format of the manifests and the checkpoint. Format 2 lacks the outcome pages and the cluster id at the end.
// Formats 2 and 3 lack the snapshot time. Format 5 is format 4 with a length prefix, followed by codec.Fields.
const (
	manifestFormat       = 5
	snapshotTimeFormat   = 4
	oldestManifestFormat = 2

	tagManifestTime    codec.Tag = 2
	tagManifestHistory codec.Tag = 3
	// The value of each of these is a sequence of unsigned integers.
	tagManifestDecline   codec.Tag = 20
	tagManifestLog       codec.Tag = 22
	tagManifestContinued codec.Tag = 24
)

// manifest describes a complete version of a backup.
type manifest struct {
	version                quire.Version
	objectCount, byteCount int64
	// packs is in key order.
	packs []digest
	// outcomePages names files in the directory of the bodies.
	outcomePages []digest
	// clusterID is empty if it is unknown.
	clusterID string
	// snapshotSecond is a Unix time, by the clock of the backup, at which no later version was committed, or 0.
	snapshotSecond uint64
	// time is not before the commit of version, by the clock of the backup. It is zero if it is unknown.
	time    time.Time
	history historyFiles
	// belowPeak is the amount by which the totals are below their peak, and declineDepth the recorded decline.depth.
	belowPeak, declineDepth totals
	// previousVersion is that of the preceding snapshot, or 0 if it is unknown. logPosition is the version through which
	// the log of a follower had continued that snapshot when this one was complete, or 0.
	previousVersion, logPosition quire.Version
	// earlierLogEnd is the content of logEndName when this snapshot was complete.
	earlierLogEnd quire.Version
	// commitMark is the value of the commitMark of version.
	commitMark uint64
	// continuedVersions has the last version before each jump that this history has continued without a loss, newest first.
	continuedVersions []quire.Version
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// decodeUvarints returns the values before the first malformed one.
func decodeUvarints(encoded []byte) (values []uint64) {
	for value, length := binary.Uvarint(encoded); length > 0; value, length = binary.Uvarint(encoded) {
		values, encoded = append(values, value), encoded[length:]
	}
	return values
}

func (m *manifest) encodeManifest() []byte {
	buffer := appendUvarints(nil, m.version, uint64(m.objectCount), uint64(m.byteCount))
	if buffer = appendDigests(buffer, m.packs); m.clusterID == "" {
		// A legacy marker key is a hash of this encoding, so that of format 2 must not change.
		return buffer
	}
	return append(binary.AppendUvarint(appendDigests(buffer, m.outcomePages), m.snapshotSecond), m.clusterID...)
}

// hasSameContent ignores the snapshot time.
func (m *manifest) hasSameContent(other manifest) bool {
	other.snapshotSecond = m.snapshotSecond
	return bytes.Equal(m.encodeManifest(), other.encodeManifest()) && bytes.Equal(m.history.encodeNames(), other.history.encodeNames())
}

func appendDigests(buffer []byte, names []digest) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(names)))
	for _, name := range names {
		buffer = append(buffer, name[:]...)
	}
	return buffer
}

func readDigests(reader *codec.Reader) []digest {
	names := make([]digest, reader.ReadCount())
	for index := range names {
		copy(names[index][:], reader.ReadFixed(sha256.Size))
	}
	return names
}

func decodeManifest(encoded []byte, hasSnapshotTime bool) (*manifest, error) {
	reader := codec.NewReader(encoded)
	m := &manifest{version: reader.ReadUvarint(), objectCount: int64(reader.ReadUvarint()), byteCount: int64(reader.ReadUvarint())}
	if m.packs = readDigests(&reader); len(reader.GetRemaining()) > 0 {
		if m.outcomePages = readDigests(&reader); hasSnapshotTime {
			m.snapshotSecond = reader.ReadUvarint()
		}
	}
	m.clusterID = string(reader.GetRemaining())
	return m, reader.Err()
}

func (m *manifest) buildSummary() Summary {
	return Summary{Version: m.version, Time: m.time, ObjectCount: m.objectCount, ByteCount: m.byteCount}
}

func decodeManifestFile(payload []byte, format uint32) (*manifest, error) {
	if format < manifestFormat {
		m, err := decodeManifest(payload, format >= snapshotTimeFormat)
		if m.snapshotSecond != 0 {
			m.time = time.Unix(int64(m.snapshotSecond)+1, 0).UTC()
		}
		return m, err
	}
	reader := codec.NewReader(payload)
	m, err := decodeManifest(reader.ReadBytes(), true)
	fields, fieldsErr := reader.FinishWithFields(tagManifestHistory)
	encodedTime, _ := fields.Find(tagManifestTime)
	m.time = readTime(new(codec.NewReader(encodedTime)))
	if names, hasHistory := fields.Find(tagManifestHistory); hasHistory {
		m.history, fieldsErr = decodeHistoryFiles(names)
	}
	encodedDecline, _ := fields.Find(tagManifestDecline)
	reader = codec.NewReader(encodedDecline)
	for metric := range m.belowPeak {
		m.belowPeak[metric], m.declineDepth[metric] = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	}
	encodedLog, _ := fields.Find(tagManifestLog)
	reader = codec.NewReader(encodedLog)
	m.previousVersion, m.logPosition, m.commitMark, m.earlierLogEnd = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	encodedVersions, _ := fields.Find(tagManifestContinued)
	m.continuedVersions = decodeUvarints(encodedVersions)
	return m, cmp.Or(err, fieldsErr)
}

func (s store) readManifestFile(name string) (*manifest, error) {
	payload, format, err := s.readVersionedFile(name, oldestManifestFormat, manifestFormat)
	if err != nil {
		return nil, err
	}
	m, err := decodeManifestFile(payload, format)
	if err != nil {
		return nil, s.classifyDecodingError(name, err)
	}
	return m, nil
}

// classifyDecodingError does not report the file of a later release as damaged, which would let an update replace it.
func (s store) classifyDecodingError(name string, err error) error {
	if errors.Is(err, codec.ErrUnknownField) {
		return fmt.Errorf("%s: %w", s.Locate(name), err)
	}
	return s.newDamageError(name, "is invalid: %v", err)
}

func (s store) writeManifestFile(name string, m *manifest) error {
	payload := codec.AppendField(codec.AppendBytes(nil, m.encodeManifest()), tagManifestTime, binary.AppendUvarint(nil, encodeTime(m.time)))
	if len(m.history.pages) > 0 {
		payload = codec.AppendField(payload, tagManifestHistory, m.history.encodeNames())
	}
	var encodedDecline []byte
	for metric := range m.belowPeak {
		encodedDecline = appendUvarints(encodedDecline, uint64(m.belowPeak[metric]), uint64(m.declineDepth[metric]))
	}
	payload = codec.AppendField(payload, tagManifestDecline, encodedDecline)
	payload = codec.AppendField(payload, tagManifestLog, appendUvarints(nil, m.previousVersion, m.logPosition, m.commitMark, m.earlierLogEnd))
	payload = codec.AppendField(payload, tagManifestContinued, appendUvarints(nil, m.continuedVersions...))
	return s.writeFile(name, durable.EncodeFile(manifestFormat, payload))
}

// readManifest returns the manifest of the latest complete version.
func (s store) readManifest(warn func(string)) (*manifest, error) {
	m, err := s.readLatestManifest()
	if errors.Is(err, fs.ErrNotExist) {
		names, err := s.List("")
		if slices.Contains(names, checkpointName) || hasPackDirectory(names) {
			return nil, fmt.Errorf("%w: %s is missing", ErrIncomplete, s.Locate(manifestName))
		}
		return nil, cmp.Or(err, fmt.Errorf("%w: %s does not exist", ErrNotBackup, s.Locate(manifestName)))
	} else if err != nil {
		return nil, err
	}
	if version := s.readCheckpoint().version; version != 0 && version != m.version {
		warn(fmt.Sprintf("an update of the backup to version %d is unfinished; using the complete version %d", version, m.version))
	}
	return m, nil
}

// checkpoint identifies the snapshot that an unfinished backup was reading.
type checkpoint struct {
	version   quire.Version
	clusterID string
	// time is that of the manifest, or zero if it is unknown.
	time time.Time
}

// timedCheckpointFormat has the time before the cluster id. Release 0.5.0 ignores such a checkpoint.
const timedCheckpointFormat = 6

// readCheckpoint returns the zero value if there is none. A lost checkpoint only makes the backup continue
// at a newer version.
func (s store) readCheckpoint() checkpoint { return s.readPosition(checkpointName) }

func (s store) writeCheckpoint(c checkpoint) error { return s.writePosition(checkpointName, c) }

// readPosition returns the version and the cluster id in the named file, or the zero value if it is unreadable.
func (s store) readPosition(name string) checkpoint {
	payload, format, _ := s.readVersionedFile(name, oldestManifestFormat, timedCheckpointFormat)
	reader := codec.NewReader(payload)
	c := checkpoint{version: reader.ReadUvarint()}
	if format == timedCheckpointFormat {
		c.time = readTime(&reader)
	}
	c.clusterID = string(reader.GetRemaining())
	return c
}

func (s store) writePosition(name string, c checkpoint) error {
	if c.time.IsZero() {
		return s.writeFile(name, durable.EncodeFile(manifestFormat, append(appendUvarints(nil, c.version), c.clusterID...)))
	}
	return s.writeFile(name, durable.EncodeFile(timedCheckpointFormat, append(appendUvarints(nil, c.version, encodeTime(c.time)), c.clusterID...)))
}

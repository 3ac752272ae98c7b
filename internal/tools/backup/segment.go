package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	logName       = "log"
	logBodiesName = "log-bodies"
	segmentFormat = 1
	// segmentNameFormat sorts by version.
	segmentNameFormat = "%020d-%020d-%d-%t"
)

// The kinds of a change in a segment.
const (
	changeDelete = iota
	changePut
	// changeMove has no body in the segment, because an earlier version of the chain has it.
	changeMove
)

// segment names a file with every commit in (after, through]. A chain is a snapshot and the contiguous segments after it.
type segment struct {
	after, through quire.Version
	// timeMs is the Unix time of the last commit. For one without a time it is that of its saving, or 0 in release 0.5.0.
	timeMs uint64
	// isFirst is set if a snapshot began at after, so that no earlier segment is expected.
	isFirst bool
}

func (s segment) formatName() string {
	return logName + "/" + fmt.Sprintf(segmentNameFormat, s.after, s.through, s.timeMs, s.isFirst)
}

func parseSegmentName(name string) (parsed segment, isValid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &parsed.after, &parsed.through, &parsed.timeMs, &parsed.isFirst)
	return parsed, err == nil && parsed.formatName() == logName+"/"+name
}

// formatBodyName names a part of the segment's small bodies, or the empty file that references one of its large bodies.
func (s segment) formatBodyName(name digest) string {
	return fmt.Sprintf("%s/%020d-%x", logBodiesName, s.through, name)
}

func parseBodyName(name string) (through quire.Version, parsed digest, isValid bool) {
	number, suffix, _ := strings.Cut(name, "-")
	through, err := strconv.ParseUint(number, 10, 64)
	parsed, isValid = parseFileName(suffix)
	return through, parsed, isValid && err == nil
}

// segmentContent is the payload of a segment.
type segmentContent struct {
	// parts has the SHA-256 of each file of small bodies.
	parts   []digest
	commits []quire.WatchEvent
	// outcomes is nil in a segment of release 0.5.0, or of a cluster of that release.
	outcomes *loggedOutcomes
	// lastSharedVersions has, for each jump within the segment, the last version that the new history has kept, if that is known.
	lastSharedVersions []quire.Version
	// outages are the time jumps between the previous segment and the last commit. Release 0.5.0 has none.
	outages topology.TimeJumps
}

// needsBody reports whether the segment of change must supply its body.
func needsBody(change *quire.Change) bool {
	return change.Object != nil && change.Object.Size > 0 && change.MovedFrom == ""
}

// encodeSegment ends each commit, and the whole, with codec.Fields.
func (c *segmentContent) encodeSegment(name segment) []byte {
	buffer := appendDigests(codec.AppendBytes(nil, name.formatName()), c.parts)
	buffer = binary.AppendUvarint(buffer, uint64(len(c.commits)))
	for _, commit := range c.commits {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, commit.Version-name.after), encodeTime(commit.Time))
		buffer = binary.AppendUvarint(codec.AppendBytes(buffer, commit.Principal), uint64(len(commit.Changes)))
		previousKey := ""
		for _, change := range commit.Changes {
			switch buffer, previousKey = codec.AppendKey(buffer, previousKey, change.Key), change.Key; {
			case change.Object == nil:
				buffer = append(buffer, changeDelete)
			case change.MovedFrom == "":
				buffer = appendObject(append(buffer, changePut), change.Object)
			default:
				buffer = appendObject(codec.AppendBytes(append(buffer, changeMove), change.MovedFrom), change.Object)
			}
		}
		buffer = codec.AppendBytes(buffer, codec.Fields(nil))
	}
	if c.outcomes != nil {
		buffer = codec.AppendField(buffer, tagSegmentOutcomes, c.outcomes.encodeOutcomes(name.after))
	}
	if len(c.lastSharedVersions) > 0 {
		buffer = codec.AppendField(buffer, tagSegmentShared, appendUvarints(nil, c.lastSharedVersions...))
	}
	if len(c.outages) > 0 {
		buffer = codec.AppendField(buffer, tagSegmentOutages, encodeOutages(c.outages))
	}
	return buffer
}

func decodeSegment(name segment, encoded []byte) (*segmentContent, error) {
	reader := codec.NewReader(encoded)
	if storedName := string(reader.ReadBytes()); storedName != name.formatName() {
		return nil, fmt.Errorf("it was written as %.100q", storedName)
	}
	content := &segmentContent{parts: readDigests(&reader)}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		content.commits = append(content.commits, readCommit(&reader, name.after))
		if _, err := new(codec.NewReader(reader.ReadBytes())).FinishWithFields(); err != nil {
			return nil, err
		}
	}
	fields, err := reader.FinishWithFields()
	if encoded, hasOutcomes := fields.Find(tagSegmentOutcomes); hasOutcomes && err == nil {
		content.outcomes, err = decodeOutcomes(encoded, name.after)
	}
	encodedVersions, _ := fields.Find(tagSegmentShared)
	encodedOutages, _ := fields.Find(tagSegmentOutages)
	content.lastSharedVersions, content.outages = decodeUvarints(encodedVersions), decodeOutages(encodedOutages)
	return content, err
}

func readCommit(reader *codec.Reader, after quire.Version) quire.WatchEvent {
	commit := quire.WatchEvent{Version: after + reader.ReadUvarint(), Time: readTime(reader), Principal: string(reader.ReadBytes())}
	var key []byte
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		key = reader.ReadKey(key)
		change, kind := quire.Change{Key: string(key)}, reader.ReadUint8()
		if kind > changeMove {
			reader.Fail()
		} else if kind == changeMove {
			change.MovedFrom = string(reader.ReadBytes())
		}
		if kind != changeDelete {
			change.Object = &quire.ObjectInfo{Key: change.Key}
			readObject(reader, formatVersion, change.Object)
		}
		commit.Changes = append(commit.Changes, change)
	}
	return commit
}

func (s store) readSegment(name segment) (*segmentContent, error) {
	payload, _, err := s.readVersionedFile(name.formatName(), segmentFormat, segmentFormat)
	if err != nil {
		return nil, s.classifyReadError(name.formatName(), err)
	}
	var content *segmentContent
	if payload, err = decompressData(payload); err == nil {
		content, err = decodeSegment(name, payload)
	}
	if err != nil {
		return nil, s.classifyDecodingError(name.formatName(), err)
	}
	return content, nil
}

// readPart returns the bodies in a part, each of which has a length prefix.
func (s store) readPart(owner segment, name digest) (map[digest][]byte, error) {
	content, err := s.readHashedFile(owner.formatBodyName(name), name)
	if err == nil {
		content, err = decompressData(content)
	}
	bodies, reader := map[digest][]byte{}, codec.NewReader(content)
	for err == nil && len(reader.GetRemaining()) > 0 {
		body := reader.ReadBytes()
		bodies[sha256.Sum256(body)] = body
	}
	return bodies, cmp.Or(err, reader.Err())
}

// listSegments returns the segments in the order of their first versions.
func (s store) listSegments() ([]segment, error) { return s.listSegmentsAfter("") }

// listSegmentsFrom is listSegments that may omit those before the last one that begins at or below version.
func (s store) listSegmentsFrom(version quire.Version) ([]segment, error) {
	const firstDistance, distanceFactor = 1 << 16, 1 << 8
	for distance := uint64(firstDistance); distance < min(version, keyspace.MinVersionJump) && s.IsRemote(); distance *= distanceFactor {
		segments, err := s.listSegmentsAfter(fmt.Sprintf("%020d", version-distance))
		if err != nil || len(segments) > 0 && segments[0].after <= version {
			return segments, err
		}
	}
	return s.listSegments()
}

func (s store) listSegmentsAfter(startAfter string) (segments []segment, err error) {
	names, err := s.ListFrom(logName, startAfter)
	slices.Sort(names)
	for _, name := range names {
		if parsed, isValid := parseSegmentName(name); isValid {
			segments = append(segments, parsed)
		}
	}
	return segments, err
}

// findChain returns contiguous segments from version until they reach limit or a hole, and the last version that they have.
func findChain(segments []segment, version, limit quire.Version) (chain []segment, through quire.Version) {
	for _, candidate := range segments {
		if version < limit && candidate.after <= version && version < candidate.through {
			chain, version = append(chain, candidate), candidate.through
		}
	}
	return chain, version
}

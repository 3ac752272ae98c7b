package quire

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/palisade-docs/quire/internal/api"
	"github.com/palisade-docs/quire/internal/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readMethod is api.Read with a response that decodes directly into this package's types. The
// generated decoder allocates once for each listed entry, and this one once for each page.
var readMethod = transport.NewMethod[quirev1.ReadRequest, readResponse](api.Read.GetName(), transport.LaneRead)

var errMalformedResponse = errors.New("read response is not a valid quire.v1.ReadResponse")

// readResponse is a decoded quirev1.ReadResponse. Its strings and bodies alias the received frame.
type readResponse struct {
	snapshot Version
	gets     []value
	pages    []listPage
}

// listPage is a decoded quirev1.ListResult.
type listPage struct {
	entries   []ObjectInfo
	children  []childPrefix
	nextStart string
}

// childPrefix is a decoded quirev1.ChildPrefix.
type childPrefix struct {
	prefix, witness string
}

// SizeVT implements transport.Message.
func (r *readResponse) SizeVT() int { return 0 }

// MarshalToSizedBufferVT implements transport.Message. A client never sends a response.
func (r *readResponse) MarshalToSizedBufferVT([]byte) (int, error) { return 0, errors.ErrUnsupported }

// UnmarshalVTUnsafe implements transport.Message.
func (r *readResponse) UnmarshalVTUnsafe(encoded []byte) error {
	var isMalformed bool
	for fields := (fieldReader{remaining: encoded, isMalformed: &isMalformed}); fields.readField(); {
		switch fields.number {
		case 1:
			r.snapshot = fields.integer
		case 2:
			r.gets = append(r.gets, decodeGetResult(fields.openMessage()))
		case 3:
			r.pages = append(r.pages, decodeListResult(fields.openMessage()))
		}
	}
	if isMalformed {
		return errMalformedResponse
	}
	return nil
}

func decodeGetResult(fields fieldReader) (result value) {
	for fields.readField() {
		switch fields.number {
		case 1:
			decodeObjectInfo(&result.info, fields.openMessage())
		case 2:
			// The caller may append to the body, which must not overwrite the rest of the frame.
			result.body = slices.Clip(fields.bytes)
		}
	}
	result.storedKey = result.info.Key
	return result
}

func decodeListResult(fields fieldReader) (page listPage) {
	entryCount := 0
	for counter := fields; counter.readField(); {
		if counter.number == 1 {
			entryCount++
		}
	}
	page.entries = slices.Grow(page.entries, entryCount)
	for fields.readField() {
		switch fields.number {
		case 1:
			page.entries = page.entries[:len(page.entries)+1]
			decodeObjectInfo(&page.entries[len(page.entries)-1], fields.openMessage())
		case 2:
			prefix, witness := decodeStringPair(fields.openMessage())
			page.children = append(page.children, childPrefix{prefix: prefix, witness: witness})
		case 3:
			page.nextStart = fields.getString()
		}
	}
	return page
}

func decodeObjectInfo(info *ObjectInfo, fields fieldReader) {
	for fields.readField() {
		switch fields.number {
		case 1:
			info.Key = fields.getString()
		case 2:
			info.Size = int64(fields.integer)
			fields.requireValid(fields.integer <= MaxObjectBytes)
		case 3:
			copy(info.SHA256[:], fields.bytes)
			fields.requireValid(len(fields.bytes) == sha256.Size)
		case 4:
			info.Version = fields.integer
		case 5:
			info.ContentType = fields.getString()
		case 6:
			if info.Metadata == nil {
				info.Metadata = map[string]string{}
			}
			name, text := decodeStringPair(fields.openMessage())
			info.Metadata[name] = text
		case 7:
			info.WriteTime = time.UnixMilli(int64(fields.integer)).UTC()
		}
	}
}

// decodeStringPair decodes a message whose fields 1 and 2 are strings.
func decodeStringPair(fields fieldReader) (first, second string) {
	for fields.readField() {
		switch fields.number {
		case 1:
			first = fields.getString()
		case 2:
			second = fields.getString()
		}
	}
	return first, second
}

// fieldReader iterates over the fields of one encoded message.
type fieldReader struct {
	remaining []byte
	// isMalformed is shared with the readers of nested messages.
	isMalformed *bool
	// number identifies the current field. Its value is integer or bytes, and the other is zero.
	number  uint64
	integer uint64
	bytes   []byte
}

// readField advances to the next field. It returns false at the end and on malformed input.
func (r *fieldReader) readField() bool {
	encoded := r.remaining
	if len(encoded) == 0 {
		return false
	}
	// Most fields are strings whose tag and length take one byte each.
	if len(encoded) >= 2 && (encoded[0]|encoded[1]) < 0x80 && protowire.Type(encoded[0]&7) == protowire.BytesType {
		if end := 2 + int(encoded[1]); end <= len(encoded) {
			r.number, r.integer, r.bytes, r.remaining = uint64(encoded[0]>>3), 0, encoded[2:end], encoded[end:]
			return true
		}
	}
	tag, length := protowire.ConsumeVarint(r.remaining)
	if length > 0 {
		r.remaining, r.number, r.integer, r.bytes = r.remaining[length:], tag>>3, 0, nil
		switch wireType := protowire.Type(tag & 7); wireType {
		case protowire.VarintType:
			r.integer, length = protowire.ConsumeVarint(r.remaining)
		case protowire.BytesType:
			r.bytes, length = protowire.ConsumeBytes(r.remaining)
		default:
			length = protowire.ConsumeFieldValue(protowire.Number(r.number), wireType, r.remaining)
		}
	}
	if length < 0 {
		*r.isMalformed = true
		return false
	}
	r.remaining = r.remaining[length:]
	return true
}

func (r *fieldReader) requireValid(isValid bool) {
	if !isValid {
		*r.isMalformed = true
	}
}

func (r *fieldReader) openMessage() fieldReader {
	return fieldReader{remaining: r.bytes, isMalformed: r.isMalformed}
}

func (r *fieldReader) getString() string {
	return unsafe.String(unsafe.SliceData(r.bytes), len(r.bytes))
}

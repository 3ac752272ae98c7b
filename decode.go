package quire

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readResponse is a decoded quirev1.ReadResponse. Its strings and bodies alias the received frame.
type readResponse struct {
	gets  []value
	pages []listPage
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

func decodeReadResponse(message *quirev1.ReadResponse) (*readResponse, error) {
	response := &readResponse{gets: make([]value, len(message.Gets)), pages: make([]listPage, len(message.Lists))}
	for index, result := range message.Gets {
		if result.Object != nil {
			// The caller may append to the body, which must not overwrite the rest of the frame.
			response.gets[index] = value{info: convertObjectInfo(result.Object), body: slices.Clip(result.Body), storedKey: result.Object.Key}
		}
	}
	for index, result := range message.Lists {
		page := &response.pages[index]
		page.nextStart = string(result.NextStart)
		for _, child := range result.Prefixes {
			page.children = append(page.children, childPrefix{prefix: child.Prefix, witness: child.Witness})
		}
		for _, entry := range result.Entries {
			page.entries = append(page.entries, convertObjectInfo(entry))
		}
		if len(result.PackedEntries) == 0 {
			continue
		}
		var err error
		if page.entries, err = object.UnpackListing(result.PackedEntries, buildObjectInfo); err != nil {
			return nil, newError(CodeInternal, "the node's listing cannot be decoded: %v", err)
		}
	}
	return response, nil
}

func convertObjectInfo(message *quirev1.ObjectInfo) ObjectInfo {
	header := object.Descriptor{Size: message.Size, ContentType: message.ContentType, Metadata: message.Metadata, WriteTimeMs: message.WriteTimeMs, ChangeTimeMs: message.ChangeTimeMs}
	header.IsTypeDeclared = message.ContentTypeDeclared
	copy(header.SHA256[:], message.Sha256)
	return buildObjectInfo(message.Key, message.Version, header)
}

func buildObjectInfo(key string, version Version, header object.Descriptor) ObjectInfo {
	info := ObjectInfo{Key: key, Size: int64(header.Size), SHA256: header.SHA256, Version: version, ContentType: header.ContentType, Metadata: header.Metadata}
	info.IsTypeDeclared = header.IsTypeDeclared
	if header.WriteTimeMs != 0 {
		info.WriteTime = time.UnixMilli(int64(header.WriteTimeMs)).UTC()
	}
	if header.ChangeTimeMs != 0 {
		info.ChangeTime = time.UnixMilli(int64(header.ChangeTimeMs)).UTC()
	}
	return info
}

func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

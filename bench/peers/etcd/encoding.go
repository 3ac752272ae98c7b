package main

import (
	"encoding/binary"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// The key space:
//
//	"o" PREFIX "\x00"       the folder's guard: empty, rewritten by every write into the folder
//	"o" PREFIX "\x00" NAME  checksum (8 bytes), size (4 bytes), then the key of the body, or a manifest's body
//	"b" ID                  a body
//
// A folder's guard, files and manifest are therefore one range, which excludes its subfolders.
const (
	objectKeyPrefix = "o"
	bodyKeyPrefix   = "b"
	nameSeparator   = "\x00"
	headerBytes     = 12
)

func getGuardKey(prefix string) string { return objectKeyPrefix + prefix + nameSeparator }

func encodeKey(key string) string {
	prefix, name := driver.SplitKey(key)
	return getGuardKey(prefix) + name
}

func decodeKey(encoded []byte) (prefix, name string) {
	prefix, name, _ = strings.Cut(string(encoded[len(objectKeyPrefix):]), nameSeparator)
	return prefix, name
}

func isManifestKey(key string) bool {
	_, name := driver.SplitKey(key)
	return name == workload.ManifestName
}

// encodeValue returns the header of body, followed by payload.
func encodeValue(body []byte, payload string) string {
	header := binary.BigEndian.AppendUint64(nil, workload.GetChecksum(body))
	return string(binary.BigEndian.AppendUint32(header, uint32(len(body)))) + payload
}

// decodeFolder converts the range of the folder prefix, and appends its objects to entries.
func decodeFolder(prefix string, pairs []*mvccpb.KeyValue, entries []workload.Entry) workload.FolderContents {
	contents, nameOffset := workload.FolderContents{Entries: entries}, len(getGuardKey(prefix))
	for _, pair := range pairs {
		name := pair.Key[nameOffset:]
		if len(name) == 0 {
			continue
		}
		if string(name) == workload.ManifestName {
			contents.Manifest = pair.Value[headerBytes:]
		}
		contents.Entries = append(contents.Entries, workload.Entry{Key: prefix + string(name), Checksum: binary.BigEndian.Uint64(pair.Value)})
	}
	return contents
}

// Package writedigest identifies the writes of a commit request, so that a resend can be told from a reuse
// of its id. Outcomes and backups store digests without a time limit, so every formula here is a stored format.
package writedigest

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The first byte of an encoded write is its kind and flags.
const (
	kindPut = iota
	kindDelete
	kindMove
	kindCopy
	kindUnset
	// kindChangeTime precedes a transfer that states one.
	kindChangeTime
	// kindPast precedes a transfer that has a past source.
	kindPast

	flagAttributes = 1 << 5
	flagRecursive  = 1 << 6
	flagOverwrite  = 1 << 7
)

// Body describes the body of a put.
type Body struct {
	Size   uint64
	SHA256 [sha256.Size]byte
	// LegacyTypes is a result of DetectLegacyTypes. Only Matches reads it.
	LegacyTypes LegacyTypes
}

// typeRule returns a descriptor with only the content type and the text flags that a formula digests.
type typeRule func(declaredType string, detected LegacyTypes) object.Descriptor

func describeDeclaredType(declaredType string, _ LegacyTypes) object.Descriptor {
	return object.Descriptor{ContentType: declaredType}
}

// Compute returns the digest of what the caller stated. It is the same whether a body was uploaded or sent in the
// request, and whatever the snapshot, the clock and the release. getBody describes the put at an index of writes.
func Compute(writes []*quirev1.Write, getBody func(index int) Body) [8]byte {
	return computeDigest(writes, getBody, describeDeclaredType)
}

// Matches reports whether this release or an earlier one computes digest for writes.
func Matches(digest [8]byte, writes []*quirev1.Write, getBody func(index int) Body) bool {
	for _, rule := range []typeRule{describeDeclaredType, describeTypeAsRelease3, describeTypeAsRelease2} {
		if computeDigest(writes, getBody, rule) == digest {
			return true
		}
	}
	return false
}

func computeDigest(writes []*quirev1.Write, getBody func(index int) Body, describeType typeRule) [8]byte {
	var stackBuffer [2048]byte
	hash := sha256.New()
	for index, write := range writes {
		buffer := stackBuffer[:0]
		switch operation := write.GetOperation().(type) {
		case *quirev1.Write_Put:
			put, body := operation.Put, getBody(index)
			logical := describeType(put.GetContentType(), body.LegacyTypes)
			logical.Size, logical.SHA256, logical.Metadata = body.Size, body.SHA256, put.GetMetadata()
			logical.WriteTimeMs, logical.ChangeTimeMs = put.GetWriteTimeMs(), put.GetWriteTimeMs()+put.GetChangeTimeMs()
			// No earlier formula sets this flag, so it can stand for a field that they lack.
			logical.IsTypeDeclared = put.GetContentTypeDetected()
			buffer = logical.Append(appendOperands(buffer, kindPut, false, put.GetKey(), ""))
		case *quirev1.Write_Delete:
			buffer = appendOperands(appendVersion(buffer, operation.Delete.GetVersion()), kindDelete, operation.Delete.GetRecursive(), operation.Delete.GetKey(), "")
		case *quirev1.Write_Move:
			buffer = appendTransfer(buffer, kindMove, operation.Move)
		case *quirev1.Write_Copy:
			buffer = appendTransfer(buffer, kindCopy, operation.Copy)
		default:
			buffer = append(buffer, kindUnset)
		}
		hash.Write(buffer)
	}
	return [8]byte(hash.Sum(stackBuffer[:0]))
}

func appendOperands(buffer []byte, header byte, isRecursive bool, key, destination string) []byte {
	if isRecursive {
		header |= flagRecursive
	}
	return codec.AppendBytes(codec.AppendBytes(append(buffer, header), key), destination)
}

// appendVersion appends nothing for version 0. Its destination distinguishes the result from that of a PastSource.
func appendVersion(buffer []byte, version uint64) []byte {
	if version == 0 {
		return buffer
	}
	return binary.AppendUvarint(appendOperands(buffer, kindPast, false, "", "version"), version)
}

func appendTransfer(buffer []byte, header byte, transfer *quirev1.Transfer) []byte {
	if transfer.GetOverwrite() {
		header |= flagOverwrite
	}
	if changeTimeMs := transfer.GetChangeTimeMs(); changeTimeMs != 0 {
		buffer = binary.AppendUvarint(append(buffer, kindChangeTime), changeTimeMs)
	}
	if past := transfer.GetPast(); past != nil {
		buffer = binary.AppendUvarint(appendOperands(buffer, kindPast, past.Batched, string(past.Start), ""), past.Version)
	}
	buffer = appendVersion(buffer, transfer.GetSourceVersion())
	attributes := transfer.GetAttributes()
	if attributes == nil {
		return appendOperands(buffer, header, transfer.GetRecursive(), transfer.GetFrom(), transfer.GetTo())
	}
	logical := object.Descriptor{ContentType: attributes.ContentType, Metadata: attributes.Metadata}
	return logical.Append(appendOperands(buffer, header|flagAttributes, transfer.Recursive, transfer.From, transfer.To))
}

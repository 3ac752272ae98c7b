package quire

import (
	"maps"
	"time"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

type writeKind uint8

const (
	writePut writeKind = iota
	writeDelete
	writeMove
	writeCopy
)

// write is one buffered operation of a transaction.
type write struct {
	kind writeKind
	// isRecursive makes key and destination prefixes.
	isRecursive bool
	// key is the source of a transfer.
	key, destination string
	put              *putWrite
	// past, if set, makes a copy a revert.
	past *quirev1.PastSource
	// version, if set, makes a delete an erasure, and is that of the source of a copy.
	version Version
	transferOptions
}

// putWrite is the content of a put: upload if that is set, and otherwise body.
type putWrite struct {
	putOptions
	body   []byte
	upload *Upload
}

func newPutWrite(key string, body []byte, upload *Upload, options []PutOption) write {
	put := &putWrite{putOptions: applyOptions(options), body: body, upload: upload}
	put.metadata = maps.Clone(put.metadata)
	return write{kind: writePut, key: key, put: put}
}

func newTransferWrite(kind writeKind, isRecursive bool, from, to string, options []TransferOption) write {
	return write{kind: kind, isRecursive: isRecursive, key: from, destination: to, transferOptions: applyOptions(options)}
}

func (w *write) validateWrite() error {
	if err := w.scope.ValidateOperands(w.key, w.destination, w.isRecursive, w.kind >= writeMove); err != nil {
		return convertError(err)
	}
	switch w.kind {
	case writePut:
		return w.put.validatePut(w.key)
	case writeDelete:
		if w.overwrite || w.attributes != nil {
			return newError(CodeInvalidArgument, "Overwrite and ReplaceAttributes do not apply to the delete of %q", w.key)
		}
	case writeMove, writeCopy:
		switch {
		case w.attributes != nil && w.isRecursive:
			return newError(CodeInvalidArgument, "ReplaceAttributes applies to one key, not to the prefix %q", w.key)
		case w.attributes != nil:
			return w.attributes.validateAttributes(w.destination)
		case w.key == w.destination && w.past == nil && w.version == 0:
			return newError(CodeInvalidArgument, "source and destination are both %q", w.key)
		}
	}
	return nil
}

func (p *putWrite) validatePut(key string) error {
	if p.checkpointPath != "" {
		return newError(CodeInvalidArgument, "WithCheckpoint applies only to PutStream; pass UseCheckpoint to Upload instead")
	}
	if err := p.validateAttributes(key); err != nil {
		return err
	}
	if !p.writeTime.IsZero() && (p.writeTime.Before(time.UnixMilli(1)) || p.writeTime.After(time.UnixMilli(object.MaxWriteTimeMs))) {
		return newError(CodeInvalidArgument, "write time %v of key %q is not after the start of 1970 and before 10000", p.writeTime, key)
	}
	if p.expectedSHA256 != nil && (p.upload != nil || len(p.body) > maxEmbeddedBodyBytes) {
		return verifyExpectedDigest(p.buildValue().info.SHA256, p.expectedSHA256)
	}
	return nil
}

func (a *objectAttributes) validateAttributes(key string) error {
	for name, text := range a.metadata {
		if name == "" || !utf8.ValidString(name) || !utf8.ValidString(text) {
			return newError(CodeInvalidArgument, "metadata entry %.40q of key %q has an empty name or is not valid UTF-8", name, key)
		}
	}
	switch metadataBytes := keyspace.CountMetadataBytes(a.metadata); {
	case metadataBytes > MaxMetadataBytes:
		return newError(CodeTooLarge, "metadata of key %q has %d bytes; the limit is %d", key, metadataBytes, MaxMetadataBytes)
	case len(a.contentType) > keyspace.MaxContentTypeBytes || !utf8.ValidString(a.contentType):
		return newError(CodeInvalidArgument, "content type %.40q of key %q is not UTF-8 of at most %d bytes", a.contentType, key, keyspace.MaxContentTypeBytes)
	}
	return nil
}

// validateWriteCount checks the keys that writes name. The server counts those under prefixes.
func validateWriteCount(writes []write) error {
	if len(writes) <= keyspace.MaxRecursiveWriteCount {
		return nil
	}
	if len(writes) > MaxWriteCount {
		return newError(CodeTooLarge, "transaction has %d writes; the limit is %d", len(writes), MaxWriteCount)
	}
	keys, recursiveCount := make(map[string]struct{}, len(writes)), 0
	for _, next := range writes {
		if next.isRecursive {
			recursiveCount++
			continue
		}
		if next.kind != writeCopy {
			keys[next.key] = struct{}{}
		}
		if next.destination != "" {
			keys[next.destination] = struct{}{}
		}
	}
	if recursiveCount > keyspace.MaxRecursiveWriteCount {
		return newError(CodeTooLarge, "transaction has %d writes of prefixes; the limit is %d", recursiveCount, keyspace.MaxRecursiveWriteCount)
	}
	if len(keys) > MaxWriteCount {
		return newError(CodeTooLarge, "transaction writes %d keys; the limit is %d", len(keys), MaxWriteCount)
	}
	return nil
}

// isBlind reports whether the effect of w is independent of the snapshot.
func (w *write) isBlind() bool {
	return w.kind == writePut || w.kind == writeDelete && !w.isRecursive && w.version == 0
}

func (w *write) buildMessage() *quirev1.Write {
	switch w.kind {
	case writePut:
		put := &quirev1.Put{Key: w.key, ContentType: w.put.contentType, Metadata: w.put.metadata, ExpectedSha256: w.put.expectedSHA256}
		put.ChangeTimeMs, put.ContentTypeDetected = w.put.changeTimeMs, w.put.isTypeDetected
		if !w.put.writeTime.IsZero() {
			put.WriteTimeMs = uint64(w.put.writeTime.UnixMilli())
		}
		if upload := w.put.upload; upload != nil && upload.head != nil {
			put.Body, put.OmittedBodySize, put.ExpectedSha256 = upload.head, uint64(upload.Size), upload.SHA256[:]
		} else if upload != nil {
			put.UploadHandle = w.put.upload.handle
		} else {
			put.Body = w.put.body
		}
		return &quirev1.Write{Operation: &quirev1.Write_Put{Put: put}}
	case writeDelete:
		return &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{
			Key: w.key, Version: w.version, Recursive: w.isRecursive, AllowPartialName: w.scope.AllowsPartialName, AllowWholeStore: w.scope.AllowsWholeStore,
		}}}
	}
	transfer := &quirev1.Transfer{
		From: w.key, To: w.destination, Overwrite: w.overwrite, Recursive: w.isRecursive, ChangeTimeMs: w.changeTimeMs, Past: w.past, SourceVersion: w.version,
		AllowPartialName: w.scope.AllowsPartialName, AllowWholeStore: w.scope.AllowsWholeStore,
	}
	if w.attributes != nil {
		transfer.Attributes = &quirev1.Attributes{ContentType: w.attributes.contentType, Metadata: w.attributes.metadata}
	}
	if w.kind == writeMove {
		return &quirev1.Write{Operation: &quirev1.Write_Move{Move: transfer}}
	}
	return &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}}
}

package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/processor"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

type writeKind uint8

const (
	writePut writeKind = iota
	writeDelete
	writeMove
	writeCopy
)

// write is one validated operation of a commit request.
type write struct {
	kind writeKind
	// key is the target of a put or delete, and the source of a move or copy.
	key, destination         string
	isRecursive, isOverwrite bool
	body                     *newBody
	// attributes, if set, replaces those of a transfer's source.
	attributes *quirev1.Attributes
	// past, if set, makes a copy a revert.
	past *quirev1.PastSource
	// version, if set, makes a delete an erasure, and is that of the source of a copy.
	version keyspace.Version
	// source is the descriptor of key at version, or else at the snapshot once sealedSource has been verified.
	sealedSource, source []byte
	// messageBytes is the size of the write in the request, without its body.
	messageBytes int
}

func (w *write) isSingleTransfer() bool { return w.kind >= writeMove && !w.isRecursive }

// newBody is the object that a put creates.
type newBody struct {
	// descriptor has neither Inline nor Chunks until content has been placed.
	descriptor object.Descriptor
	// content is the body if the request carried it.
	content []byte
	// origin, if set, is the put whose content this body shares under other attributes.
	origin *newBody
	// encoded is the final descriptor.
	encoded []byte
}

// parseWrites returns one write for each message.
func (g *Gateway) parseWrites(ctx context.Context, messages []*quirev1.Write) ([]write, error) {
	if len(messages) > keyspace.MaxWriteCount {
		return nil, newWriteLimitError()
	}
	writes := make([]write, len(messages))
	recursiveCount := 0
	for index, message := range messages {
		processor.YieldPeriodically(index, maxSmallWriteCount+1)
		var err error
		if writes[index], err = g.parseWrite(ctx, message); err == nil && writes[index].past != nil {
			err = validateRevert(writes[index], len(messages))
		}
		if err == nil && writes[index].version != 0 {
			err = validateVersionWrite(writes[index])
		}
		if err != nil {
			cause := errcode.From(err)
			return nil, errcode.New(cause.Code, "writes[%d]: %s", index, cause.Message)
		}
		writes[index].messageBytes = message.SizeVT() - len(message.GetPut().GetBody())
		if writes[index].isRecursive {
			recursiveCount++
		}
	}
	if recursiveCount > keyspace.MaxRecursiveWriteCount {
		return nil, errcode.New(errcode.TooLarge, "the transaction has %d recursive writes; the limit is %d", recursiveCount, keyspace.MaxRecursiveWriteCount)
	}
	return writes, nil
}

func newWriteLimitError() error {
	return errcode.New(errcode.TooLarge, "the transaction writes more than %d keys; a move writes two", keyspace.MaxWriteCount)
}

func (g *Gateway) parseWrite(ctx context.Context, message *quirev1.Write) (write, error) {
	switch operation := message.GetOperation().(type) {
	case *quirev1.Write_Put:
		if err := keyspace.ValidateKey(operation.Put.GetKey()); err != nil {
			return write{}, err
		}
		body, err := g.parseBody(ctx, operation.Put)
		return write{kind: writePut, key: operation.Put.Key, body: body}, err
	case *quirev1.Write_Delete:
		parsed := write{kind: writeDelete, key: operation.Delete.GetKey(), isRecursive: operation.Delete.GetRecursive(), version: operation.Delete.GetVersion()}
		scope := keyspace.RecursiveScope{AllowsPartialName: operation.Delete.GetAllowPartialName(), AllowsWholeStore: operation.Delete.GetAllowWholeStore()}
		return parsed, scope.ValidateOperands(parsed.key, "", parsed.isRecursive, false)
	case *quirev1.Write_Move:
		return parseTransfer(writeMove, operation.Move)
	case *quirev1.Write_Copy:
		return parseTransfer(writeCopy, operation.Copy)
	default:
		return write{}, errcode.New(errcode.InvalidArgument, "no operation is set; expected put, delete, move or copy")
	}
}

func parseTransfer(kind writeKind, message *quirev1.Transfer) (write, error) {
	parsed := write{
		kind: kind, key: message.GetFrom(), destination: message.GetTo(), sealedSource: message.GetSealedSource(), version: message.GetSourceVersion(),
		isRecursive: message.GetRecursive(), isOverwrite: message.GetOverwrite(), attributes: message.GetAttributes(), past: message.GetPast(),
	}
	scope := keyspace.RecursiveScope{AllowsPartialName: message.GetAllowPartialName(), AllowsWholeStore: message.GetAllowWholeStore()}
	if err := scope.ValidateOperands(parsed.key, parsed.destination, parsed.isRecursive, true); err != nil {
		return write{}, err
	}
	if attributes := parsed.attributes; attributes != nil {
		if parsed.isRecursive {
			return write{}, errcode.New(errcode.InvalidArgument, "both attributes and recursive are set")
		}
		return parsed, validateAttributes(attributes.ContentType, attributes.Metadata)
	}
	if parsed.key == parsed.destination && parsed.past == nil && parsed.version == 0 {
		return write{}, errcode.New(errcode.InvalidArgument, "source and destination are both %q", parsed.key)
	}
	return parsed, nil
}

func (g *Gateway) parseBody(ctx context.Context, put *quirev1.Put) (*newBody, error) {
	if err := validateAttributes(put.ContentType, put.Metadata); err != nil {
		return nil, err
	}
	if put.WriteTimeMs > object.MaxWriteTimeMs {
		return nil, errcode.New(errcode.InvalidArgument, "write_time_ms is %d; the limit is %d", put.WriteTimeMs, uint64(object.MaxWriteTimeMs))
	}
	body := &newBody{content: put.Body}
	descriptor := &body.descriptor
	var detectedType string
	switch {
	case put.OmittedBodySize > 0:
		return nil, errcode.New(errcode.InvalidArgument, "omitted_body_size is set, and the transaction id has no decision")
	case len(put.UploadHandle) > 0 && len(put.Body) > 0:
		return nil, errcode.New(errcode.InvalidArgument, "both body and upload_handle are set")
	case len(put.UploadHandle) > 0:
		handle, err := g.openToken(ctx, "upload_handle", put.UploadHandle)
		if err != nil {
			return nil, err
		}
		if copy(descriptor.SHA256[:], handle.Sha256) == 0 {
			return nil, errcode.New(errcode.InvalidArgument, "upload_handle is a part; pass the parts to FinishUpload first")
		}
		descriptor.Chunks, descriptor.Size = decodeTokenChunks(handle)
		detectedType = handle.DetectedType
	case len(put.Body) > keyspace.MaxChunkBytes:
		return nil, errcode.New(errcode.TooLarge, "body has %d bytes; upload a body above %d bytes first", len(put.Body), keyspace.MaxChunkBytes)
	default:
		descriptor.Size, descriptor.SHA256 = uint64(len(put.Body)), sha256.Sum256(put.Body)
		detectedType = contenttype.DetectType(put.Body)
	}
	descriptor.ContentType, descriptor.Metadata = cmp.Or(put.ContentType, detectedType), put.Metadata
	descriptor.IsTypeDeclared, descriptor.WriteTimeMs = put.ContentType != "", put.WriteTimeMs
	setTextFlags(descriptor, detectedType)
	return body, checkExpectedHash(put.ExpectedSha256, descriptor.SHA256[:])
}

// replaceAttributes returns source with other attributes and the same body.
func replaceAttributes(source value, attributes *quirev1.Attributes) (value, error) {
	var body newBody
	if source.body != nil {
		body.descriptor, body.origin = source.body.descriptor, cmp.Or(source.body.origin, source.body)
	} else if err := body.descriptor.Decode(source.descriptor); err != nil {
		return value{}, err
	}
	body.descriptor.ContentType = cmp.Or(attributes.ContentType, body.descriptor.ContentType)
	body.descriptor.IsTypeDeclared = body.descriptor.IsTypeDeclared || attributes.ContentType != ""
	body.descriptor.Metadata = attributes.Metadata
	if source.body != nil {
		return value{body: &body}, nil
	}
	return value{descriptor: body.descriptor.Append(nil)}, nil
}

func validateAttributes(contentType string, metadata map[string]string) error {
	if len(contentType) > keyspace.MaxContentTypeBytes || !utf8.ValidString(contentType) {
		return errcode.New(errcode.InvalidArgument, "content_type must be UTF-8 of at most %d bytes", keyspace.MaxContentTypeBytes)
	}
	for name, value := range metadata {
		if name == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return errcode.New(errcode.InvalidArgument, "metadata entry %.40q has an empty name or is not UTF-8", name)
		}
	}
	if metadataBytes := keyspace.CountMetadataBytes(metadata); metadataBytes > keyspace.MaxMetadataBytes {
		return errcode.New(errcode.TooLarge, "metadata has %d bytes; the limit is %d", metadataBytes, keyspace.MaxMetadataBytes)
	}
	return nil
}

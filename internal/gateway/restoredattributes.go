package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// parseRestoredAttributes validates the fields with which a restore reproduces an object, and applies those
// of puts to writes, which is the parsed form of messages.
func parseRestoredAttributes(ctx context.Context, messages []*quirev1.Write, writes []write) error {
	for index, message := range messages {
		put, transfer := message.GetPut(), cmp.Or(message.GetMove(), message.GetCopy())
		changeTimeMs := max(put.GetChangeTimeMs(), transfer.GetChangeTimeMs())
		if changeTimeMs == 0 && !put.GetContentTypeDetected() {
			continue
		}
		switch principal, _ := auth.GetPrincipal(ctx); {
		case principal.Prefix != "":
			return errcode.New(errcode.PermissionDenied, "writes[%d]: change_time_ms and content_type_detected need a token without a prefix", index)
		case changeTimeMs > object.MaxWriteTimeMs:
			return errcode.New(errcode.InvalidArgument, "writes[%d]: change_time_ms is %d; the limit is %d", index, changeTimeMs, uint64(object.MaxWriteTimeMs))
		case transfer.GetRecursive():
			return errcode.New(errcode.InvalidArgument, "writes[%d]: both change_time_ms and recursive are set", index)
		case put != nil:
			descriptor := &writes[index].body.descriptor
			descriptor.ChangeTimeMs = cmp.Or(changeTimeMs, descriptor.ChangeTimeMs)
			descriptor.IsTypeDeclared = descriptor.IsTypeDeclared && !put.ContentTypeDetected
		}
	}
	return nil
}

// restoreTransferTimes applies the change times that transfers state to mutations, which is sorted by key.
func restoreTransferTimes(messages []*quirev1.Write, mutations []object.Mutation) (err error) {
	for _, message := range messages {
		transfer := cmp.Or(message.GetMove(), message.GetCopy())
		if transfer.GetChangeTimeMs() == 0 {
			continue
		}
		index, isWritten := slices.BinarySearchFunc(mutations, transfer.To, func(mutation object.Mutation, key string) int { return strings.Compare(mutation.Key, key) })
		if isWritten && len(mutations[index].Descriptor) > 0 {
			if mutations[index].Descriptor, err = object.AppendWithChangeTime(nil, mutations[index].Descriptor, transfer.ChangeTimeMs); err != nil {
				return err
			}
		}
	}
	return nil
}

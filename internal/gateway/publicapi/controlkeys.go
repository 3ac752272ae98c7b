package publicapi

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// controlPrefix starts the hidden keys that belong to no bucket, such as retentions, quotas and the audit log.
const controlPrefix = keyspace.HiddenPrefix + "/"

// clientRecordPrefixes are the parts of controlPrefix that the S3 gateway writes with its caller's token.
var clientRecordPrefixes = []string{controlPrefix + "dates/", keyspace.DatePeriodsPrefix, keyspace.DroppedDatesPrefix, controlPrefix + "migrations/"}

// isControlKey reports whether name is a key that only root and a restore may write, or a prefix of one.
func isControlKey(name string) bool {
	if !strings.HasPrefix(name, controlPrefix) {
		return keyspace.IsHidden(name) && strings.HasPrefix(controlPrefix, name)
	}
	return !slices.ContainsFunc(clientRecordPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// listControlKeys omits the versioning rule of a bucket, which cannot shorten an administrator's retention.
func listControlKeys(write *quirev1.Write) (names []string) {
	// `quire import` deletes this key, which never exists, also for a prefix that starts with a slash.
	if key := write.GetDelete().GetKey(); strings.HasSuffix(key, "/.quire-import") && !keyspace.RetentionRange.Contains(key) && !keyspace.QuotaRange.Contains(key) {
		return nil
	}
	for index, name := range [...]string{write.GetPut().GetKey(), write.GetDelete().GetKey(), write.GetMove().GetFrom(), write.GetMove().GetTo(), write.GetCopy().GetTo()} {
		if isControlKey(name) {
			if _, isVersioning := keyspace.ParseVersioningRuleKey(name); !isVersioning || index > 1 {
				names = append(names, name)
			}
		}
	}
	return names
}

// checkControlWrites keeps a token that can overwrite objects from erasing their history too, and from changing
// quotas, and an administrator from changing or bypassing the audit log. Only a running restore has exemptions.
func (b *Backend) checkControlWrites(ctx context.Context, writes []*quirev1.Write) error {
	principal, _ := auth.GetPrincipal(ctx)
	if principal.IsRoot() {
		return nil
	}
	var fence *topologypb.RestoreFence
	var auditPuts []*quirev1.Put
	for _, write := range writes {
		names := listControlKeys(write)
		if len(names) == 0 {
			continue
		}
		record, isRecord := keyspace.ParseRestoreRecord(write.GetPut().GetKey(), write.GetPut().GetMetadata())
		if !isRecord {
			record.Prefix = ""
		}
		if fence == nil {
			var err error
			if fence, err = b.FindOwnRestore(ctx, record.Prefix); err != nil {
				return err
			}
		}
		writesAuditLog := slices.ContainsFunc(names, func(name string) bool {
			return keyspace.NewPrefixRange(name).Overlaps(keyspace.NewPrefixRange(keyspace.ActionPrefix))
		})
		switch {
		case fence == nil, fence.Prefix != "" && !isRecordOfFence(record, fence), writesAuditLog && write.GetPut() == nil:
			return principal.CheckRights(auth.RightRoot)
		case writesAuditLog:
			auditPuts = append(auditPuts, write.GetPut())
		}
	}
	return b.checkAuditPuts(ctx, auditPuts)
}

// checkAuditPuts lets a restore add the audit records of its backup, also in a resend, but not change a stored one.
func (b *Backend) checkAuditPuts(ctx context.Context, puts []*quirev1.Put) error {
	if len(puts) == 0 {
		return nil
	}
	request := &quirev1.ReadRequest{}
	for _, put := range puts {
		request.Gets = append(request.Gets, &quirev1.Get{Key: put.Key})
	}
	stored, err := b.Read(ctx, request)
	for index, result := range stored.GetGets() {
		if result.GetObject() != nil && !maps.Equal(result.Object.Metadata, puts[index].Metadata) {
			return errcode.New(errcode.PermissionDenied, "only root can change the audit record %q", puts[index].Key)
		}
	}
	return err
}

// isRecordOfFence keeps the restore of a prefix from hiding the versions before its fence.
func isRecordOfFence(record keyspace.RestoreRecord, fence *topologypb.RestoreFence) bool {
	return record.Prefix == fence.Prefix && record.Source == fence.Source && record.StartVersion >= fence.StartVersion
}

// checkPolicyErasure refuses a whole restore into a store that has a retention or a quota at snapshot, unless an
// administrator has allowed it.
func (b *Backend) checkPolicyErasure(ctx context.Context, snapshot keyspace.Version, isAllowed bool) error {
	request := &quirev1.ReadRequest{Snapshot: snapshot}
	for _, prefix := range keyspace.PolicyPrefixes {
		request.Lists = append(request.Lists, &quirev1.List{Prefix: prefix, Recursive: true, Limit: 1})
	}
	response, err := b.Read(ctx, request)
	if err != nil || !slices.ContainsFunc(response.Lists, func(list *quirev1.ListResult) bool { return len(list.Entries) > 0 }) {
		return err
	}
	const cause = "the store has retentions or quotas, which a whole restore erases together with all retained history"
	if principal, _ := auth.GetPrincipal(ctx); principal.CheckRights(auth.RightAdmin) != nil {
		return errcode.New(errcode.PermissionDenied, "%s; that needs the right admin", cause)
	} else if !isAllowed {
		return errcode.New(errcode.PreconditionFailed, "%s; set allow_erasure (AllowErasure in Go), or use a new cluster", cause)
	}
	return nil
}

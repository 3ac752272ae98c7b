package usageservice

import (
	"cmp"
	"context"
	"maps"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway/quota"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const maxQuotaPrefixBytes = keyspace.MaxKeyBytes - len(keyspace.QuotaPrefix)

func validateQuota(requested *quirev1.Quota) error {
	switch prefix := requested.GetPrefix(); {
	case requested == nil || requested.Prefix == nil:
		return errcode.New(errcode.InvalidArgument, `quota.prefix is required; "" covers every object`)
	case len(prefix) > maxQuotaPrefixBytes:
		return errcode.New(errcode.InvalidArgument, "prefix has %d bytes; the limit for a quota is %d", len(prefix), maxQuotaPrefixBytes)
	case keyspace.GetFolder(prefix) != prefix:
		return errcode.New(errcode.InvalidArgument, `prefix %q of a quota does not end with "/"`, prefix)
	case requested.GetMaxBytes() < 0 || requested.GetMaxObjectCount() < 0:
		return errcode.New(errcode.InvalidArgument, "max_bytes is %d and max_object_count is %d; neither may be negative", requested.GetMaxBytes(), requested.GetMaxObjectCount())
	}
	return validatePrefix(requested.GetPrefix())
}

// readQuota returns nil if prefix has no quota at version.
func (s *UsageService) readQuota(ctx context.Context, prefix string, version keyspace.Version) (*quirev1.Quota, error) {
	entries, err := s.shards.Get(ctx, version, []string{keyspace.QuotaPrefix + prefix})
	if err != nil {
		return nil, err
	}
	return quota.DecodeQuota(prefix, entries[0].Descriptor), nil
}

// SetQuota commits the hidden object of a quota.
func (s *UsageService) SetQuota(ctx context.Context, request *quirev1.SetQuotaRequest) (*quirev1.SetQuotaResponse, error) {
	if err := validateQuota(request.Quota); err != nil {
		return nil, err
	}
	snapshot, err := s.gateway.ChooseSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	prefix, metadata := request.Quota.GetPrefix(), quota.FormatMetadata(request.Quota)
	key := keyspace.QuotaPrefix + prefix
	write := &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: key, Metadata: metadata}}}
	if len(metadata) == 0 {
		write.Operation = &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: key}}
	}
	response, err := s.gateway.CommitPolicy(ctx, &quirev1.CommitRequest{
		Snapshot: snapshot, Reads: []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: key}}}, Writes: []*quirev1.Write{write},
	})
	if err != nil || response.Outcome.GetCommitted() {
		return &quirev1.SetQuotaResponse{Version: response.GetOutcome().GetVersion()}, err
	}
	// Another copy of this request may have caused the abort.
	if snapshot, err = s.gateway.ChooseSnapshot(ctx, 0); err != nil {
		return nil, err
	}
	current, err := s.readQuota(ctx, prefix, snapshot)
	if err == nil && !maps.Equal(metadata, quota.FormatMetadata(cmp.Or(current, &quirev1.Quota{}))) {
		err = errcode.New(errcode.PreconditionFailed, "the quota of %q may have changed since the request began", prefix)
	}
	return &quirev1.SetQuotaResponse{Version: snapshot}, err
}

// ListQuotas returns one page of quotas.
func (s *UsageService) ListQuotas(ctx context.Context, request *quirev1.ListQuotasRequest) (*quirev1.ListQuotasResponse, error) {
	if err := validatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	version, err := s.gateway.ChooseSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	keyRange := keyspace.NewPrefixRange(keyspace.QuotaPrefix + request.Prefix)
	keyRange.Start = max(keyRange.Start, string(request.Start))
	page, err := s.shards.List(ctx, version, shard.ListOptions{Range: keyRange, Limit: int(min(cmp.Or(request.Limit, maxPageItemCount), maxPageItemCount))})
	response := &quirev1.ListQuotasResponse{Version: version, NextStart: []byte(page.NextStart)}
	for _, entry := range page.Entries {
		response.Quotas = append(response.Quotas, quota.DecodeQuota(entry.Key[len(keyspace.QuotaPrefix):], entry.Descriptor))
	}
	return response, err
}

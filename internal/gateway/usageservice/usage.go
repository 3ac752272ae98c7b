package usageservice

import (
	"cmp"
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxPageItemCount = 1000
	// maxSumCount limits the concurrent sums of one ListUsage.
	maxSumCount = 8
)

// UsageService serves its calls on one node.
type UsageService struct {
	gateway *gateway.Gateway
	shards  *shard.Router
}

// New returns a UsageService, which starts no goroutine that outlives a call.
func New(commitGateway *gateway.Gateway, shards *shard.Router) *UsageService {
	return &UsageService{gateway: commitGateway, shards: shards}
}

func validatePrefix(prefix string) error {
	return cmp.Or(keyspace.ValidatePrefix(prefix), keyspace.ValidateVisibility(prefix))
}

// chooseVersion makes the checks of a listing of prefix at requested.
func (s *UsageService) chooseVersion(ctx context.Context, prefix string, requested keyspace.Version) (keyspace.Version, error) {
	if err := validatePrefix(prefix); err != nil {
		return 0, err
	}
	response, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Snapshot: requested, Lists: []*quirev1.List{{Prefix: prefix, Recursive: true, Limit: 1}}})
	return response.GetSnapshot(), err
}

// GetUsage sums the objects and the history under a prefix.
func (s *UsageService) GetUsage(ctx context.Context, request *quirev1.GetUsageRequest) (*quirev1.GetUsageResponse, error) {
	version, err := s.chooseVersion(ctx, request.Prefix, request.Version)
	if err != nil {
		return nil, err
	}
	latestVersion := version
	if request.Version != 0 {
		// The replicas do not resolve an alias.
		if version, _, err = s.gateway.CheckPastVersion(ctx, version); err != nil {
			return nil, err
		}
		if latestVersion, err = s.gateway.ChooseSnapshot(ctx, 0); err != nil {
			return nil, err
		}
		// Within the read window, the sums ignore the erasures after version.
		listing := shard.ListOptions{Range: keyspace.NewPrefixRange(request.Prefix), Prefix: request.Prefix}
		if err := s.shards.CheckListing(shard.WithHistoryScope(ctx, shard.HistoryScope{Snapshot: latestVersion}), version, listing); err != nil {
			return nil, err
		}
	}
	usage, err := s.describePrefix(ctx, request.Prefix, version, latestVersion)
	if err == nil {
		usage.HistoryBytes, err = s.shards.SumHistoryBytes(ctx, version, keyspace.NewPrefixRange(request.Prefix))
	}
	return &quirev1.GetUsageResponse{Version: cmp.Or(request.Version, version), Usage: usage}, err
}

// ListUsage sums each folder of one page of a listing.
func (s *UsageService) ListUsage(ctx context.Context, request *quirev1.ListUsageRequest) (*quirev1.ListUsageResponse, error) {
	version, err := s.chooseVersion(ctx, request.Prefix, 0)
	if err != nil {
		return nil, err
	}
	keyRange := keyspace.NewPrefixRange(request.Prefix)
	keyRange.Start = max(keyRange.Start, string(request.Start))
	page, err := s.shards.List(ctx, version, shard.ListOptions{Range: keyRange, Prefix: request.Prefix, IsDelimited: true, Limit: maxPageItemCount, MaxBytes: 1 << 20})
	if err != nil {
		return nil, err
	}
	response := &quirev1.ListUsageResponse{Version: version, Usages: make([]*quirev1.Usage, len(page.Witnesses)), NextStart: []byte(page.NextStart)}
	sums, ctx := errgroup.WithContext(ctx)
	sums.SetLimit(maxSumCount)
	for index, witness := range page.Witnesses {
		folder := witness[:len(request.Prefix)+strings.Index(witness[len(request.Prefix):], "/")+1]
		sums.Go(func() (err error) {
			response.Usages[index], err = s.describePrefix(ctx, folder, version, version)
			return err
		})
	}
	return response, sums.Wait()
}

func (s *UsageService) describePrefix(ctx context.Context, prefix string, version, quotaVersion keyspace.Version) (*quirev1.Usage, error) {
	sum, err := s.shards.SumUsage(ctx, version, keyspace.NewPrefixRange(prefix))
	if err != nil {
		return nil, err
	}
	usage := &quirev1.Usage{Prefix: prefix, Bytes: sum.Bytes, ObjectCount: sum.ObjectCount}
	usage.Quota, err = s.readQuota(ctx, prefix, quotaVersion)
	return usage, err
}

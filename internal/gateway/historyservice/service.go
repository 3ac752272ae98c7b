package historyservice

import (
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A page ends at one of these limits.
const (
	maxPageItemCount = 1000
	maxPageBytes     = 1 << 20
)

// maxUnchargedEntryCount is the number of decoded metadata entries of each item that the reservation of a page covers.
const maxUnchargedEntryCount = 8

// Service serves HistoryService on one node.
type Service struct {
	gateway *gateway.Gateway
	shards  *shard.Router
	view    *topology.View
}

// New returns a Service, which starts no goroutine that outlives a call.
func New(commitGateway *gateway.Gateway, shards *shard.Router, view *topology.View) *Service {
	return &Service{gateway: commitGateway, shards: shards, view: view}
}

// hasRuleMarkers reports whether every node knows keyspace.RetentionInheritanceKey and keyspace.PurgeBoundPrefix.
func (s *Service) hasRuleMarkers() bool {
	return topology.GetClusterVersion(s.view.GetState().Map.ClusterMap) >= release.ClusterVersion6
}

// queryHistory makes the replica apply every acknowledged purge, also above query.Through.
func (s *Service) queryHistory(ctx context.Context, query *retentionpb.Query) (_ *retentionpb.Result, err error) {
	if query.PurgeVersion, err = s.gateway.ChoosePurgeVersion(ctx); err != nil {
		return nil, err
	}
	return s.shards.QueryHistory(ctx, query)
}

func validateKey(key string) error {
	return cmp.Or(keyspace.ValidateKey(key), keyspace.ValidateVisibility(key))
}

func validatePrefix(prefix string) error {
	return cmp.Or(keyspace.ValidatePrefix(prefix), keyspace.ValidateVisibility(prefix))
}

// selectRange returns the range of key, or that of prefix if key is empty.
func selectRange(key, prefix string) (keyspace.Range, error) {
	if key == "" {
		return keyspace.NewPrefixRange(prefix), validatePrefix(prefix)
	} else if prefix != "" {
		return keyspace.Range{}, errcode.New(errcode.InvalidArgument, "both key and prefix are set")
	}
	return retention.GetKeyRange(key), validateKey(key)
}

// getVisibleSource returns the source of event if the caller may read it, and otherwise "".
func getVisibleSource(ctx context.Context, event *retentionpb.Event) string {
	if principal, _ := auth.GetPrincipal(ctx); !strings.HasPrefix(event.MovedFrom, principal.Prefix) {
		return ""
	}
	return event.MovedFrom
}

func describeEvent(ctx context.Context, event *retentionpb.Event) (described *quirev1.ObjectVersion, err error) {
	described = &quirev1.ObjectVersion{
		Object: &quirev1.ObjectInfo{Key: event.Key, Version: event.Version}, Principal: event.Principal, Deleted: event.IsDelete, MovedFrom: getVisibleSource(ctx, event),
		Erased: event.IsErased, WasVisible: event.WasVisible, LastVersion: event.LastVersion,
	}
	if !event.IsDelete && !event.IsErased {
		described.Object, err = gateway.DescribeEntry(object.Entry{Key: event.Key, Version: event.Version, Descriptor: event.Header})
	} else if promotion := object.FindMetadata(event.Header, keyspace.S3PromotionName); promotion != "" && !event.IsDelete {
		described.Object.Metadata = map[string]string{keyspace.S3PromotionName: promotion}
	}
	if entryCount := len(described.Object.GetMetadata()); entryCount > maxUnchargedEntryCount && err == nil {
		err = admission.ReserveAllocatedMemory(ctx, int64(entryCount*gateway.MetadataEntryBytes))
	}
	described.TimeMs = cmp.Or(event.TimeMs, described.Object.GetChangeTimeMs())
	return described, err
}

func describeEvents(ctx context.Context, events []*retentionpb.Event) (described []*quirev1.ObjectVersion, err error) {
	described = make([]*quirev1.ObjectVersion, len(events))
	for index, event := range events {
		if described[index], err = describeEvent(ctx, event); err != nil {
			return nil, err
		}
	}
	return described, nil
}

package historyservice

import (
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A page ends at one of these limits.
const (
	maxPageItemCount = 1000
	maxPageBytes     = 1 << 20
)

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

func validateKey(key string) error {
	return cmp.Or(keyspace.ValidateKey(key), keyspace.ValidateVisibility(key))
}

func validatePrefix(prefix string) error {
	return cmp.Or(keyspace.ValidatePrefix(prefix), keyspace.ValidateVisibility(prefix))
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
	}
	if !event.IsDelete {
		described.Object, err = gateway.DescribeEntry(object.Entry{Key: event.Key, Version: event.Version, Descriptor: event.Header})
	}
	described.TimeMs = cmp.Or(event.TimeMs, described.Object.GetChangeTimeMs())
	return described, err
}

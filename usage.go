package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Quota limits the current objects under Prefix, which ends with "/" or is empty. A commit that would raise their
// usage above a limit fails with ErrQuotaExceeded. A nil field is no limit.
type Quota struct {
	Prefix         string `json:"prefix"`
	MaxBytes       *int64 `json:"max_bytes,omitempty"`
	MaxObjectCount *int64 `json:"max_object_count,omitempty"`
}

// Usage sums the objects under Prefix at Version.
type Usage struct {
	Prefix      string  `json:"prefix"`
	Version     Version `json:"version"`
	Bytes       int64   `json:"bytes"`
	ObjectCount int64   `json:"object_count"`
	// HistoryBytes sums the retained objects that were replaced, deleted or moved away. ListUsage leaves it 0.
	HistoryBytes int64 `json:"history_bytes"`
	// Quota is the current quota of exactly this prefix, or nil.
	Quota *Quota `json:"quota,omitempty"`
}

func convertQuota(message *quirev1.Quota) Quota {
	return Quota{Prefix: message.GetPrefix(), MaxBytes: message.MaxBytes, MaxObjectCount: message.MaxObjectCount}
}

func convertUsage(message *quirev1.Usage, version Version) Usage {
	usage := Usage{Prefix: message.GetPrefix(), Version: version, Bytes: message.GetBytes(), ObjectCount: message.GetObjectCount(), HistoryBytes: message.GetHistoryBytes()}
	if message.GetQuota() != nil {
		usage.Quota = new(convertQuota(message.Quota))
	}
	return usage
}

// GetUsage returns the exact usage of prefix at version, or at the latest one if that is 0.
func (c *Client) GetUsage(ctx context.Context, prefix string, version Version) (Usage, error) {
	response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.GetUsage.Call, &quirev1.GetUsageRequest{Prefix: prefix, Version: version})
	return convertUsage(response.GetUsage(), response.GetVersion()), err
}

// ListUsage returns the usage of each folder directly under prefix, in key order. Their versions may differ.
func (c *Client) ListUsage(ctx context.Context, prefix string) (usages []Usage, err error) {
	for start := []byte(nil); ; {
		response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ListUsage.Call, &quirev1.ListUsageRequest{Prefix: prefix, Start: start})
		if err != nil {
			return nil, err
		}
		for _, message := range response.Usages {
			usages = append(usages, convertUsage(message, response.Version))
		}
		if start = response.NextStart; len(start) == 0 {
			return usages, nil
		}
	}
}

// SetQuota replaces both limits of quota.Prefix, and returns a version at which they are in effect. A quota without
// limits is removed. It needs the right admin.
func (c *Client) SetQuota(ctx context.Context, quota Quota) (Version, error) {
	// The snapshot keeps a delayed copy of the request from undoing a later call.
	current, err := sendRequest(ctx, c, &routing.Options{}, api.ListQuotas.Call, &quirev1.ListQuotasRequest{Prefix: quota.Prefix, Limit: 1})
	if err != nil {
		return 0, err
	}
	response, err := invokeChange(ctx, c, api.SetQuota.Call, &quirev1.SetQuotaRequest{
		Quota: &quirev1.Quota{Prefix: &quota.Prefix, MaxBytes: quota.MaxBytes, MaxObjectCount: quota.MaxObjectCount}, Snapshot: current.Version,
	})
	return response.GetVersion(), err
}

// ListQuotas returns the quotas at or under prefix, in prefix order.
func (c *Client) ListQuotas(ctx context.Context, prefix string) ([]Quota, error) {
	quotas := []Quota{}
	for start := []byte(nil); ; {
		response, err := sendRequest(ctx, c, &routing.Options{}, api.ListQuotas.Call, &quirev1.ListQuotasRequest{Prefix: prefix, Start: start})
		if err != nil {
			return nil, err
		}
		for _, message := range response.Quotas {
			quotas = append(quotas, convertQuota(message))
		}
		if start = response.NextStart; len(start) == 0 {
			return quotas, nil
		}
	}
}

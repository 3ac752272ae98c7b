package quota

import (
	"math"
	"strconv"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The metadata names of a quota's object.
const (
	maxBytesName       = "max-bytes"
	maxObjectCountName = "max-objects"
)

// FormatMetadata returns the metadata of the object that stores quota. It is empty for a quota without limits.
func FormatMetadata(quota *quirev1.Quota) map[string]string {
	metadata := map[string]string{}
	for name, limit := range map[string]*int64{maxBytesName: quota.MaxBytes, maxObjectCountName: quota.MaxObjectCount} {
		if limit != nil {
			metadata[name] = strconv.FormatInt(*limit, 10)
		}
	}
	return metadata
}

// DecodeQuota returns the quota of prefix that descriptor stores, or nil if that is empty.
func DecodeQuota(prefix string, descriptor []byte) *quirev1.Quota {
	var header object.Descriptor
	if header.DecodeHeader(descriptor) != nil {
		return nil
	}
	parseLimit := func(name string) *int64 {
		if limit, err := strconv.ParseInt(header.Metadata[name], 10, 64); err == nil {
			return &limit
		}
		return nil
	}
	return &quirev1.Quota{Prefix: &prefix, MaxBytes: parseLimit(maxBytesName), MaxObjectCount: parseLimit(maxObjectCountName)}
}

var noLimits = object.Usage{Bytes: math.MaxInt64, ObjectCount: math.MaxInt64}

func getLimits(quota *quirev1.Quota) object.Usage {
	limits := noLimits
	if quota.MaxBytes != nil {
		limits.Bytes = *quota.MaxBytes
	}
	if quota.MaxObjectCount != nil {
		limits.ObjectCount = *quota.MaxObjectCount
	}
	return limits
}

// canGrow reports whether each field that growth raises stays within limits.
func canGrow(usage, growth, limits object.Usage) bool {
	return (growth.Bytes <= 0 || usage.Bytes+growth.Bytes <= limits.Bytes) &&
		(growth.ObjectCount <= 0 || usage.ObjectCount+growth.ObjectCount <= limits.ObjectCount)
}

// newExceededError omits the usage, which a token for a part of prefix may not read.
func newExceededError(prefix string, usage, growth, limits object.Usage) error {
	unit, added, limit := "bytes", growth.Bytes, limits.Bytes
	if canGrow(usage, object.Usage{Bytes: growth.Bytes}, limits) {
		unit, added, limit = "objects", growth.ObjectCount, limits.ObjectCount
	}
	return errcode.New(errcode.QuotaExceeded, "prefix %q has a quota of %d %s, and no room for %d more", prefix, limit, unit, added)
}

package s3gateway

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (r *request) listBuckets() error {
	limit, err := utils.ParseMaxLimiter(r.getQuery("max-buckets"), utils.LimiterTypeMaxBuckets)
	if err != nil {
		return err
	}
	result := s3response.ListAllMyBucketsResult{Prefix: r.getQuery("prefix"), Owner: s3response.CanonicalUser{ID: ownerID}}
	if region := r.getQuery("bucket-region"); region != "" && region != r.region {
		return r.sendXML(result)
	}
	buckets := &result.Buckets.Bucket
	addBucket := func(name string) {
		if omitUnlessXMLText(name) != "" && strings.HasPrefix(name, result.Prefix) {
			// A bucket is only a prefix, which has no creation time.
			*buckets = append(*buckets, s3response.ListAllMyBucketsEntry{Name: name, BucketRegion: r.region, CreationDate: time.Unix(0, 0)})
		}
	}
	var isOneBucket bool
	if r.bucket, _, isOneBucket = strings.Cut(r.tokenPrefix, "/"); isOneBucket {
		if err := r.requireBucket(); err == nil {
			addBucket(r.bucket)
		} else if !isNoSuchBucket(err) {
			return err
		}
		return r.sendXML(result)
	}
	start := ""
	if previous := r.getQuery("continuation-token"); previous != "" {
		start = getPrefixEnd(previous + "/")
	}
	names, err := r.findBucketNames(result.Prefix, max(start, result.Prefix), int(limit)+1)
	if err != nil {
		return err
	}
	if len(names) > int(limit) {
		names, result.ContinuationToken = names[:limit], names[limit-1]
	}
	for _, name := range names {
		addBucket(name)
	}
	return r.sendXML(result)
}

// findBucketNames returns the first limit names with namePrefix from the key start on, or more, in the
// order of their keys.
func (r *request) findBucketNames(namePrefix, start string, limit int) ([]string, error) {
	tx := r.client.Begin()
	defer tx.Rollback()
	var names []string
	isListed := map[string]bool{}
	for _, space := range []string{"", keyspace.HiddenPrefix} {
		if len(space)+max(len(r.tokenPrefix), len(start)) > quire.MaxKeyBytes {
			continue
		}
		maxCount := len(names) + limit
		for item, err := range tx.Scan(r.ctx, space+r.tokenPrefix, quire.StartingAt(space+start)) {
			if err != nil {
				return nil, err
			}
			name := strings.TrimSuffix(item.Key[len(space):], "/")
			if !strings.HasPrefix(name, namePrefix) || len(names) == maxCount {
				break
			}
			if !item.IsPrefix || omitUnlessXMLText(name) == "" {
				continue
			}
			if space != "" && !isListed[name] {
				// The uploads of a token inside an absent bucket have this prefix too.
				if _, err := tx.Stat(r.ctx, item.Key); errors.Is(err, quire.ErrNotFound) {
					continue
				} else if err != nil {
					return nil, err
				}
			}
			names, isListed[name] = append(names, name), true
		}
	}
	slices.SortFunc(names, func(a, b string) int { return strings.Compare(a+"/", b+"/") })
	return slices.Compact(names), nil
}

package s3gateway

import (
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3api/utils"

	"github.com/palisade-docs/quire"
)

const (
	// minPageItemCount is the page size while the items of a page collapse into few common prefixes.
	minPageItemCount = 16
	pageGrowthFactor = 4
)

// listQuery holds the parameters that all listings share. Its keys are relative to the bucket.
type listQuery struct {
	prefix, delimiter string
	// marker is the key or common prefix after which the listing starts.
	marker       string
	limit        int
	isURLEncoded bool
}

// listResult is one page, in key order.
type listResult struct {
	objects        []*quire.ObjectInfo
	commonPrefixes []string
	// lastKey is the last key or common prefix.
	lastKey     string
	isTruncated bool
}

func (r *request) parseListQuery(limitParameter utils.LimiterType, markerParameter string) (listQuery, error) {
	limit, err := utils.ParseMaxLimiter(r.getQuery(string(limitParameter)), limitParameter)
	encoding := r.getQuery("encoding-type")
	query := listQuery{
		prefix: r.getQuery("prefix"), delimiter: r.getQuery("delimiter"), marker: r.getQuery(markerParameter),
		limit: int(limit), isURLEncoded: encoding == "url",
	}
	switch {
	case encoding != "" && !query.isURLEncoded:
		return query, newInvalidArgumentError("The encoding-type is %q; the only one is url.", encoding)
	case !utf8.ValidString(query.prefix) || !utf8.ValidString(query.delimiter):
		return query, newInvalidArgumentError("The prefix %q or the delimiter %q is not UTF-8.", query.prefix, query.delimiter)
	}
	return query, err
}

// getCommonPrefix returns the common prefix that key belongs to, or "".
func (q *listQuery) getCommonPrefix(key string) string {
	if q.delimiter == "" || !strings.HasPrefix(key, q.prefix) {
		return ""
	}
	index := strings.Index(key[len(q.prefix):], q.delimiter)
	if index < 0 {
		return ""
	}
	return key[:len(q.prefix)+index+len(q.delimiter)]
}

// getBoundAfter returns the lower bound of the items that follow key and its common prefix.
func (q *listQuery) getBoundAfter(key string) string {
	if commonPrefix := q.getCommonPrefix(key); commonPrefix != "" {
		return getPrefixEnd(commonPrefix)
	}
	return key + "\x00"
}

// getPrefixEnd returns a bound above the keys with prefix and below all later ones: no UTF-8 text
// has this byte.
func getPrefixEnd(prefix string) string { return prefix + "\xff" }

// listKeys reads one page at one snapshot. The cluster groups keys by "/". For any other delimiter
// the keys are grouped here, and the next read starts after the last group.
func (r *request) listKeys(query listQuery) (*listResult, error) {
	result, bucketPrefix := &listResult{}, r.getBucketPrefix()
	if query.limit == 0 || len(bucketPrefix)+len(query.prefix) > quire.MaxKeyBytes {
		return result, r.requireBucket()
	}
	// An empty marker excludes the empty key, which is that of the bucket's marker.
	start := query.getBoundAfter(query.marker)
	ctx, reader := r.ctx, quire.Reader(r.client)
	for pageItemCount := query.limit + 1; ; {
		bound := bucketPrefix + start
		options := []quire.ListOption{quire.StartingAt(bound[:min(len(bound), quire.MaxKeyBytes+1)]), quire.WithLimit(pageItemCount)}
		if query.delimiter != "/" {
			options = append(options, quire.Recursive())
		}
		page, err := reader.List(ctx, bucketPrefix+query.prefix, options...)
		if err != nil {
			return nil, err
		}
		previousCount := result.countItems()
		start = result.addPage(&query, page, len(bucketPrefix), start)
		if result.isTruncated || page.NextStart == "" {
			break
		}
		start = max(start, strings.TrimPrefix(page.NextStart, bucketPrefix))
		if !strings.HasPrefix(page.NextStart, bucketPrefix) {
			break
		}
		addedCount := result.countItems() - previousCount
		pageItemCount = max(minPageItemCount, min(pageGrowthFactor*addedCount, query.limit+1-result.countItems()))
		if reader == quire.Reader(r.client) {
			pageContext, tx := r.beginAtVersion(ctx, page.Version)
			defer tx.Rollback()
			ctx, reader = pageContext, tx
		}
	}
	if result.countItems() == 0 {
		return result, r.requireBucket()
	}
	return result, nil
}

func (l *listResult) countItems() int { return len(l.objects) + len(l.commonPrefixes) }

// addPage adds the items of page from start, and returns the bound below which it has seen all.
// It removes keyOffset bytes from each key.
func (l *listResult) addPage(query *listQuery, page *quire.Listing, keyOffset int, start string) string {
	for entries, prefixes := page.Entries, page.Prefixes; len(entries)+len(prefixes) > 0; {
		var key string
		var info *quire.ObjectInfo
		if len(prefixes) == 0 || len(entries) > 0 && entries[0].Key < prefixes[0] {
			key, info, entries = entries[0].Key[keyOffset:], &entries[0], entries[1:]
		} else {
			key, prefixes = prefixes[0][keyOffset:], prefixes[1:]
		}
		if key < start || info != nil && isUploadState(info) {
			continue
		}
		if l.countItems() == query.limit {
			l.isTruncated = true
			break
		}
		if commonPrefix := query.getCommonPrefix(key); commonPrefix != "" {
			l.commonPrefixes, l.lastKey, start = append(l.commonPrefixes, commonPrefix), commonPrefix, getPrefixEnd(commonPrefix)
		} else {
			info.Key = key
			l.objects, l.lastKey = append(l.objects, info), key
		}
	}
	return start
}

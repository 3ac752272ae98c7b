package s3gateway_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"pgregory.net/rapid"
)

type listQuery struct {
	prefix, delimiter, marker string
	limit                     int32
}

// computeListing returns the keys and common prefixes of all pages.
func computeListing(keys []string, query listQuery) []string {
	var items []string
	for _, key := range keys {
		remainder, hasPrefix := strings.CutPrefix(key, query.prefix)
		if index := strings.Index(remainder, query.delimiter); query.delimiter != "" && index >= 0 {
			key = query.prefix + remainder[:index] + query.delimiter
		}
		if hasPrefix && key > query.marker {
			items = append(items, key)
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

// listPage returns one page and the marker of the next, which is nil after the last.
type listPage func(query listQuery, marker *string) (keys []*string, prefixes []types.CommonPrefix, next *string)

func (f *fixture) getListingVersions() map[string]listPage {
	getKeys := func(objects []types.Object) (keys []*string) {
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		return keys
	}
	getMarker := func(query listQuery, marker *string) *string {
		if marker == nil {
			return &query.marker
		}
		return new(f.decodeKey(marker))
	}
	return map[string]listPage{
		"ListObjects": func(query listQuery, marker *string) ([]*string, []types.CommonPrefix, *string) {
			page, err := f.client.ListObjects(f.ctx, &s3.ListObjectsInput{
				Bucket: new(bucket), EncodingType: "url", Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.limit, Marker: getMarker(query, marker),
			})
			f.requireNoError(err)
			return getKeys(page.Contents), page.CommonPrefixes, page.NextMarker
		},
		"ListObjectsV2": func(query listQuery, token *string) ([]*string, []types.CommonPrefix, *string) {
			page, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{
				Bucket: new(bucket), EncodingType: "url", Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.limit, StartAfter: &query.marker, ContinuationToken: token,
			})
			f.requireNoError(err)
			f.requireEqual("IsTruncated", *page.IsTruncated, page.NextContinuationToken != nil)
			return getKeys(page.Contents), page.CommonPrefixes, page.NextContinuationToken
		},
		"ListObjectVersions": func(query listQuery, marker *string) (keys []*string, _ []types.CommonPrefix, _ *string) {
			page, err := f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{
				Bucket: new(bucket), EncodingType: "url", Prefix: &query.prefix, Delimiter: &query.delimiter, MaxKeys: &query.limit, KeyMarker: getMarker(query, marker),
			})
			f.requireNoError(err)
			for _, version := range page.Versions {
				f.requireEqual("version", []any{*version.VersionId, *version.IsLatest}, []any{"null", true})
				keys = append(keys, version.Key)
			}
			return keys, page.CommonPrefixes, page.NextKeyMarker
		},
	}
}

func (f *fixture) decodeKey(encoded *string) string {
	key, err := url.QueryUnescape(*encoded)
	f.requireNoError(err)
	return key
}

func (f *fixture) requireListing(keys []string, query listQuery) {
	expected := computeListing(keys, query)
	for name, list := range f.getListingVersions() {
		remaining := expected
		for marker, isFirst := (*string)(nil), true; isFirst || marker != nil; isFirst = false {
			encodedKeys, prefixes, next := list(query, marker)
			for _, prefix := range prefixes {
				encodedKeys = append(encodedKeys, prefix.Prefix)
			}
			var items []string
			for _, encoded := range encodedKeys {
				items = append(items, f.decodeKey(encoded))
			}
			slices.Sort(items)
			pageLength := min(len(remaining), int(query.limit))
			if !slices.Equal(items, remaining[:pageLength]) || (next != nil) != (len(remaining) > pageLength) {
				f.Fatalf("%s of %+v returned %q and marker %q, expected a page of %q", name, query, items, aws.ToString(next), remaining)
			}
			remaining, marker = remaining[pageLength:], next
		}
	}
}

func TestListingsMatchAModel(t *testing.T) {
	f := startFixture(t)
	generateText := func(minLength, maxLength int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.SampledFrom([]rune("ab/-é +\x01")), minLength, maxLength, -1)
	}
	keys := rapid.SliceOfN(generateText(1, 5), 120, 120).Example(1)
	nativeKeys := []string{"acme-2/a", "acme0", "acmf/a"}
	for _, key := range keys {
		nativeKeys = append(nativeKeys, "acme/"+key)
	}
	f.putNativeObjects(nativeKeys...)
	f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("unlisted")}, []byte("part"))
	queries := rapid.Custom(func(t *rapid.T) listQuery {
		return listQuery{
			prefix: generateText(0, 1).Draw(t, "prefix"), marker: generateText(0, 3).Draw(t, "marker"),
			delimiter: rapid.SampledFrom([]string{"", "/", "/", "-", "é", "a/"}).Draw(t, "delimiter"), limit: rapid.Int32Range(2, 40).Draw(t, "limit"),
		}
	})
	for seed := range 80 {
		f.requireListing(keys, queries.Example(seed))
	}
	for _, delimiter := range []string{"", "/", "-"} {
		f.requireListing(keys, listQuery{delimiter: delimiter, limit: 1})
	}
}

func TestListingsOfManyKeys(t *testing.T) {
	f := startFixture(t)
	var keys, nativeKeys []string
	for index := range 2100 {
		keys = append(keys, fmt.Sprintf("%d-<&>%04d", index%3, index))
		nativeKeys = append(nativeKeys, "acme/"+keys[index])
	}
	f.putNativeObjects(nativeKeys...)
	f.requireListing(keys, listQuery{limit: 1000})
	f.requireListing(keys, listQuery{delimiter: "-", limit: 2})
	f.requireListing(keys, listQuery{marker: "2-<&>2093" + strings.Repeat("x", 2000), limit: 5})
	page, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), MaxKeys: new(int32(5000))})
	f.requireNoError(err)
	f.requireEqual("page without URL encoding", []any{len(page.Contents), *page.Contents[0].Key}, []any{1000, "0-<&>0000"})
}

func TestKeysNamedLikeUploadStateAreOrdinaryObjects(t *testing.T) {
	f := startFixture(t)
	keys := []string{".quire-s3/parts/x/00001", ".quire-s3/uploads/x", "home/.quire-s3/config", "my.quire-s3/a"}
	for _, key := range keys {
		_, err := f.native.Put(f.ctx, bucket+"/"+key, []byte(key))
		f.requireNoError(err)
	}
	for _, query := range []listQuery{{}, {delimiter: "/"}, {prefix: "home/", delimiter: "/"}, {delimiter: "s3"}} {
		page, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &query.prefix, Delimiter: &query.delimiter})
		f.requireNoError(err)
		f.requireEqual(fmt.Sprintf("item count of %+v", query), len(page.Contents)+len(page.CommonPrefixes), len(computeListing(keys, query)))
	}
	uploads, err := f.client.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("upload count", len(uploads.Uploads), 0)
	_, err = f.client.AbortMultipartUpload(f.ctx, &s3.AbortMultipartUploadInput{Bucket: new(bucket), Key: new("key"), UploadId: new("x")})
	f.requireCode(err, "NoSuchUpload")
	for _, key := range keys {
		f.requireBody(newGetInput(key), []byte(key))
		f.putObject(key, nil)
	}
}

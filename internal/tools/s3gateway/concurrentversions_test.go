package s3gateway_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
)

// versionChecker runs concurrent S3 clients with a token inside the bucket, and checks each answer against the
// acknowledged writes. Its rules hold for every interleaving:
//
//   - A version whose put stated a number keeps it until a delete names it, and no other number is ever stated.
//   - A key that always has an object is in each listing, with one latest version and at most one null version.
//   - A listing has both or neither of the versions that one DeleteObjects removes.
type versionChecker struct {
	*fixture
	inside *s3.Client

	mutex sync.Mutex
	// isDeleted has "KEY ID" of each put that stated a number. statedNames has those of the reads.
	isDeleted   map[string]bool
	statedNames map[string]bool
	// partners maps each version of a DeleteObjects to the other one. It is set before the request.
	partners map[string]string
}

const (
	checkedHotKey                     = "team/hot"
	checkedFirstKey, checkedSecondKey = "team/a", "team/z"
)

// putObject returns "" for the null version.
func (c *versionChecker) putObject(ctx context.Context, key string) (id string, err error) {
	output, err := c.inside.PutObject(ctx, newPutInput(key, []byte("body")))
	if err != nil || output.VersionId == nil {
		return "", err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isDeleted[key+" "+*output.VersionId] = false
	return *output.VersionId, nil
}

// replacePair gives two keys a version that it then deletes, in one request, which promotes their previous ones.
func (c *versionChecker) replacePair(ctx context.Context, listings *sync.RWMutex) error {
	firstID, err := c.putObject(ctx, checkedFirstKey)
	if err != nil {
		return err
	}
	secondID, err := c.putObject(ctx, checkedSecondKey)
	if err != nil || firstID == "" || secondID == "" {
		return err
	}
	// A listing that began between the two puts must not take them for a pair.
	listings.Lock()
	c.mutex.Lock()
	first, second := checkedFirstKey+" "+firstID, checkedSecondKey+" "+secondID
	c.partners[first], c.partners[second], c.isDeleted[first], c.isDeleted[second] = second, first, true, true
	c.mutex.Unlock()
	listings.Unlock()
	output, err := c.inside.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: new(checkedFirstKey), VersionId: &firstID}, {Key: new(checkedSecondKey), VersionId: &secondID},
	}}})
	if err == nil && len(output.Errors) > 0 {
		return fmt.Errorf("DeleteObjects failed with %s", *output.Errors[0].Code)
	}
	return err
}

func (c *versionChecker) checkGet(ctx context.Context, key string) error {
	output, err := c.inside.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.statedNames[key+" "+aws.ToString(output.VersionId)] = true
	}
	return err
}

// checkListing returns "KEY ID" of each listed version.
func (c *versionChecker) checkListing(ctx context.Context) (names map[string]bool, err error) {
	page, err := c.inside.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new(bucket), Prefix: new("team/")})
	if err != nil {
		return nil, err
	}
	names, latestKeys := map[string]bool{}, []string(nil)
	for _, version := range page.Versions {
		names[*version.Key+" "+*version.VersionId] = true
		if *version.IsLatest {
			latestKeys = append(latestKeys, *version.Key)
		}
	}
	if *page.IsTruncated || len(names) != len(page.Versions) || !slices.Equal(latestKeys, []string{checkedFirstKey, checkedHotKey, checkedSecondKey}) {
		return nil, fmt.Errorf("a listing has %d versions with %d ids, and latest versions of %q", len(page.Versions), len(names), latestKeys)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name := range names {
		if partner := c.partners[name]; partner != "" && !names[partner] {
			return nil, fmt.Errorf("a listing has %q without %q, which the same request deleted", name, partner)
		}
	}
	maps.Copy(c.statedNames, names)
	return names, nil
}

func TestConcurrentVersionRequestsLoseAndInventNoVersion(t *testing.T) {
	const roundCount, hotWriterCount = 60, 4
	c := &versionChecker{fixture: startFixture(t), isDeleted: map[string]bool{}, statedNames: map[string]bool{}, partners: map[string]string{}}
	c.inside = c.newClient(c.createToken(quire.TokenOptions{Prefix: "acme/team/"}))
	for _, key := range []string{checkedFirstKey, checkedHotKey, checkedSecondKey} {
		c.putVersion(key, "unversioned")
	}
	c.requireNoError(c.putVersioning(c.client, "Enabled"))
	var listings sync.RWMutex
	var runningWriterCount, roundIndex atomic.Int64
	clients, ctx := errgroup.WithContext(c.ctx)
	runningWriterCount.Store(hotWriterCount + 1)
	for index := range hotWriterCount + 1 {
		clients.Go(func() (err error) {
			defer runningWriterCount.Add(-1)
			for round := 0; round < roundCount && err == nil; round++ {
				if index == 0 {
					err = c.replacePair(ctx, &listings)
				} else if _, err = c.putObject(ctx, checkedHotKey); err == nil && index == 1 && round%4 == 3 {
					err = c.putVersioning(c.client, []types.BucketVersioningStatus{"Enabled", "Suspended"}[roundIndex.Add(1)%2])
				}
			}
			return err
		})
	}
	for _, checkRead := range []func() error{
		func() error { return c.checkGet(ctx, checkedFirstKey) },
		func() error {
			listings.RLock()
			defer listings.RUnlock()
			_, err := c.checkListing(ctx)
			return err
		},
	} {
		clients.Go(func() (err error) {
			for runningWriterCount.Load() > 0 && err == nil {
				err = checkRead()
			}
			return err
		})
	}
	c.requireNoError(clients.Wait())
	listed, err := c.checkListing(c.ctx)
	c.requireNoError(err)
	for name, isDeleted := range c.isDeleted {
		if listed[name] == isDeleted {
			t.Errorf("version %q has isListed=%t and isDeleted=%t", name, listed[name], isDeleted)
		}
	}
	for name := range c.statedNames {
		if _, isWritten := c.isDeleted[name]; !isWritten && !strings.HasSuffix(name, " null") {
			t.Errorf("a read stated version %q, which no put returned", name)
		}
	}
}

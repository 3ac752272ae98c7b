package s3gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/singleflight"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

const (
	// tokenCacheDuration bounds the time for which a revoked token still signs requests.
	tokenCacheDuration = time.Second
	callerIdleTimeout  = time.Minute
	// revocationCheckTimeout bounds how long one lookup of a token suspends its downloads.
	revocationCheckTimeout = 250 * time.Millisecond
	// The gateway keeps an idle client for each bufferBytesPerClient of Config.BufferBytes.
	bufferBytesPerClient = 512 << 10
	// probeAccessKeyID is looked up to test the gateway's own credential.
	probeAccessKeyID = "QKAAAAAAAAAAAAAAAAAA"
)

// caller is one token and the client that uses it.
type caller struct {
	token quire.Token
	// isRevoked is the result of the latest lookup that the cluster answered.
	isRevoked atomic.Bool
	// callerCache.mutex guards the remaining fields.
	lookupTime     time.Time
	referenceCount int
	// revocationCheck is nil unless a lookup of checkRevocation is running. It ends with that, or after revocationCheckTimeout.
	revocationCheck context.Context
	// client is nil until a request has proved that it has the token's secret.
	client *quire.Client
}

// callerCache holds the tokens in recent use. It has no entries for unknown access keys, so the
// cluster's token count bounds it.
type callerCache struct {
	config             quire.Config
	root               *quire.Client
	lookups, dials     singleflight.Group
	maxIdleClientCount int
	// historyStart is the latest that root has read.
	historyStart atomic.Pointer[historyStart]
	// hasClusterVersion6 is set once root has seen release.ClusterVersion6.
	hasClusterVersion6 atomic.Bool

	mutex   sync.Mutex
	callers map[string]*caller
}

// isUpgradeFinalized reports whether the cluster has release.ClusterVersion6. Until it has, each call takes a read round.
func (c *callerCache) isUpgradeFinalized(ctx context.Context) (bool, error) {
	if c.hasClusterVersion6.Load() {
		return true, nil
	}
	// This is the cheapest call that states the cluster version.
	list, err := c.root.ListRestoreFences(ctx)
	if err != nil || release.ClusterVersion(list.ClusterVersion) < release.ClusterVersion6 {
		return false, err
	}
	c.hasClusterVersion6.Store(true)
	return true, nil
}

func connectCallerCache(ctx context.Context, config quire.Config) (*callerCache, error) {
	root, err := quire.Connect(api.WithHiddenWrites(ctx), config)
	if err != nil {
		return nil, err
	}
	if _, err := root.LookupToken(ctx, probeAccessKeyID); err != nil && !errors.Is(err, quire.ErrNotFound) {
		_ = root.Close()
		return nil, fmt.Errorf("cannot look tokens up, which requires the root credential: %w", err)
	}
	return &callerCache{config: config, root: root, callers: map[string]*caller{}}, nil
}

// acquireCaller returns a reference that the caller must release, or auth.ErrNoSuchUser.
func (c *callerCache) acquireCaller(ctx context.Context, accessKeyID string) (*caller, error) {
	c.mutex.Lock()
	found := c.callers[accessKeyID]
	if found != nil && time.Since(found.lookupTime) < tokenCacheDuration {
		found.referenceCount++
		c.mutex.Unlock()
		return found, nil
	}
	c.mutex.Unlock()

	result, err, _ := c.lookups.Do(accessKeyID, func() (any, error) { return c.root.LookupToken(ctx, accessKeyID) })
	switch {
	case errors.Is(err, quire.ErrNotFound), errors.Is(err, quire.ErrInvalidArgument):
		if found != nil {
			found.isRevoked.Store(true)
		}
		return nil, auth.ErrNoSuchUser
	case errors.Is(err, quire.ErrUnauthenticated), errors.Is(err, quire.ErrPermissionDenied):
		return nil, errors.New("the cluster refused the gateway's root credential: " + err.Error())
	case err != nil:
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found = c.callers[accessKeyID]; found == nil {
		found = &caller{token: result.(quire.Token)}
		c.callers[accessKeyID] = found
	}
	found.isRevoked.Store(false)
	found.lookupTime = time.Now()
	found.referenceCount++
	return found, nil
}

// checkRevocation returns auth.ErrNoSuchUser if the cluster has reported the token of acquired as revoked.
// A lookup that fails or is slow, as during an outage, is no error.
func (c *callerCache) checkRevocation(acquired *caller) error {
	c.mutex.Lock()
	if acquired.revocationCheck == nil && time.Since(acquired.lookupTime) >= tokenCacheDuration {
		ctx, cancel := context.WithTimeout(context.Background(), revocationCheckTimeout)
		acquired.revocationCheck = ctx
		go func() {
			defer cancel()
			if current, err := c.acquireCaller(context.Background(), acquired.token.AccessKeyID); err == nil {
				c.releaseCaller(current)
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			acquired.revocationCheck = nil
		}()
	}
	check := acquired.revocationCheck
	c.mutex.Unlock()
	if check != nil {
		<-check.Done()
	}
	if acquired.isRevoked.Load() {
		return auth.ErrNoSuchUser
	}
	return nil
}

func (c *callerCache) releaseCaller(released *caller) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released.referenceCount--
}

// getClient returns the client of an acquired caller, and connects it on first use.
func (c *callerCache) getClient(ctx context.Context, acquired *caller) (*quire.Client, error) {
	if client := c.loadClient(acquired); client != nil {
		return client, nil
	}
	_, err, _ := c.dials.Do(acquired.token.AccessKeyID, func() (any, error) {
		if c.loadClient(acquired) != nil {
			return nil, nil
		}
		c.evictExcessClients()
		config := c.config
		// The configured endpoints may be down, or gone for good.
		config.Token, config.Endpoints, config.Lineage = acquired.token.GetCredential(), c.root.GetEndpoints(), c.root.GetLineage()
		client, err := quire.Connect(api.WithHiddenWrites(ctx), config)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		acquired.client = client
		return nil, err
	})
	if err != nil {
		return nil, err
	}
	return c.loadClient(acquired), nil
}

func (c *callerCache) loadClient(acquired *caller) *quire.Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return acquired.client
}

func (c *callerCache) evictIdleCallers() {
	c.evictCallers(func(candidate *caller) bool {
		return candidate.referenceCount == 0 && time.Since(candidate.lookupTime) > callerIdleTimeout
	})
}

// evictExcessClients closes arbitrary idle clients above c.maxIdleClientCount.
func (c *callerCache) evictExcessClients() {
	idleCount := 0
	c.evictCallers(func(candidate *caller) bool {
		if candidate.referenceCount > 0 || candidate.client == nil {
			return false
		}
		idleCount++
		return idleCount > c.maxIdleClientCount
	})
}

func (c *callerCache) closeClients() {
	c.evictCallers(func(*caller) bool { return true })
	_ = c.root.Close()
}

func (c *callerCache) evictCallers(shouldEvict func(*caller) bool) {
	var clients []*quire.Client
	c.mutex.Lock()
	for accessKeyID, candidate := range c.callers {
		if shouldEvict(candidate) {
			delete(c.callers, accessKeyID)
			if candidate.client != nil {
				clients = append(clients, candidate.client)
			}
		}
	}
	c.mutex.Unlock()
	for _, client := range clients {
		_ = client.Close()
	}
}

package s3gateway

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// bucketConfigName is the metadata of a bucket's record with its bucketConfig, in JSON. Backups omit hidden bodies.
	bucketConfigName = internalNamePrefix + "config"
	// maxBucketRulesBytes leaves room in the metadata for the versioningChanges.
	maxBucketRulesBytes = 6 << 10
	// configCacheDuration bounds the time for which a gateway applies CORS rules that another one has replaced.
	configCacheDuration  = time.Second
	maxCachedConfigCount = 4096
)

// bucketConfig holds the settings of a bucket.
type bucketConfig struct {
	Versioning versioningChanges `json:"versioning,omitempty"`
	Lifecycle  []lifecycleRule   `json:"lifecycle,omitempty"`
	CORS       []corsRule        `json:"cors,omitempty"`
	// TransitionMinimumSize is the transitionSizeHeader of Lifecycle. It has no effect, since no rule has a transition.
	TransitionMinimumSize string `json:"transition_minimum_size,omitempty"`
}

// parseBucketConfig returns the zero value for malformed metadata, which only a native write can store.
func parseBucketConfig(record *quire.ObjectInfo) (config bucketConfig) {
	if encoded := record.Metadata[bucketConfigName]; encoded == "" || json.Unmarshal([]byte(encoded), &config) != nil {
		return bucketConfig{}
	}
	return config
}

// readBucketConfig returns the current settings, or NoSuchBucket.
func readBucketConfig(r *request) (bucketConfig, error) {
	witness, err := r.findBucketWitness()
	return witness.config, err
}

// updateBucketConfig commits the result of update, together with the retention that it implies.
func updateBucketConfig(r *request, update func(*bucketConfig) error) error {
	if r.isInsideBucket() || r.isTokenReadOnly {
		return newError(http.StatusForbidden, "AccessDenied", "Only a token that can write all of bucket %q can change its configuration.", r.bucket)
	}
	defer r.server.bucketConfigs.removeConfig(r.bucket)
	return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		witness, err := r.readBucketWitness(ctx, tx)
		if err != nil {
			return err
		}
		config := witness.config
		if err := update(&config); err != nil {
			return err
		}
		for index, version := range config.Versioning {
			if version == pendingChangeVersion {
				// With this dependency, the snapshot divides the bucket's writes as the commit does.
				config.Versioning[index] = witness.snapshot
				tx.DependOnPrefix(r.getBucketPrefix())
			}
		}
		rules, rulesErr := json.Marshal(bucketConfig{Lifecycle: config.Lifecycle, CORS: config.CORS})
		if len(rules) > maxBucketRulesBytes {
			return newInvalidArgumentError("The lifecycle and CORS rules take %d bytes as JSON; the limit is %d.", len(rules), maxBucketRulesBytes)
		}
		encoded, err := json.Marshal(config)
		metadata := map[string]string{bucketIDName: witness.bucketID, bucketConfigName: string(encoded)}
		tx.Put(r.getBucketRecordKey(), nil, quire.WithContentType(markerContentType), quire.WithMetadata(metadata))
		putVersioningRule(tx, r.getBucketPrefix(), config)
		return errors.Join(err, rulesErr)
	})
}

// readConfigDocument decodes the body of r.
func readConfigDocument(r *request, document any) error {
	source, err := r.openChecksummedPayload("")
	if err != nil {
		return err
	}
	return r.readDocument(source, document)
}

// unknownElements collects the children of an XML element that its type lacks.
type unknownElements []struct{ XMLName xml.Name }

// refuseElements returns NotImplemented unless u, the children of parent, is empty.
func (u unknownElements) refuseElements(parent string) error {
	if len(u) == 0 {
		return nil
	}
	return newNotImplementedError("the element %.64s of %s", u[0].XMLName.Local, parent)
}

// configCache spares reads and preflights a read of their bucket's record.
type configCache struct {
	mutex           sync.Mutex
	configsByBucket map[string]cachedConfig
	// removalTime keeps a read that began before a change from being cached after it.
	removalTime time.Time
}

type cachedConfig struct {
	config   bucketConfig
	snapshot quire.Version
	readTime time.Time
}

// getConfig returns recent settings of bucket, from minVersion or later. An absent bucket has the zero value.
func (c *configCache) getConfig(ctx context.Context, root *quire.Client, bucket string, minVersion quire.Version) (bucketConfig, error) {
	c.mutex.Lock()
	cached := c.configsByBucket[bucket]
	c.mutex.Unlock()
	recordKey := keyspace.HiddenPrefix + bucket + "/"
	if cached.snapshot >= minVersion && time.Since(cached.readTime) < configCacheDuration || bucket == "" || len(recordKey) > quire.MaxKeyBytes {
		return cached.config, nil
	}
	cached = cachedConfig{readTime: time.Now()}
	results, err := root.Read(ctx, quire.Reads{Stats: []string{recordKey}})
	if err != nil {
		return bucketConfig{}, err
	}
	if cached.snapshot = results.Version; results.Stats[0] != nil {
		cached.config = parseBucketConfig(results.Stats[0])
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.configsByBucket == nil || len(c.configsByBucket) >= maxCachedConfigCount {
		c.configsByBucket = map[string]cachedConfig{}
	}
	if cached.readTime.After(c.removalTime) {
		c.configsByBucket[strings.Clone(bucket)] = cached
	}
	return cached.config, nil
}

func (c *configCache) removeConfig(bucket string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.configsByBucket, bucket)
	c.removalTime = time.Now()
}

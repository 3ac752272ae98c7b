package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// These name the settings in the metadata of a bucket's record, and in those the versions at which versioning was
// enabled and suspended in turn. See package s3gateway.
const (
	bucketConfigName     = keyspace.S3MetadataPrefix + "config"
	versioningConfigName = "versioning"
	// bucketIDName tells a bucket from earlier ones of its name.
	bucketIDName = keyspace.S3MetadataPrefix + "bucket-id"
)

func getBucketPrefix(prefix string) string { return prefix[:strings.Index(prefix, "/")+1] }

// listBucketRecordKeys returns the keys of the record and the versioning rule of the S3 bucket of prefix, if it can have any.
func listBucketRecordKeys(prefix string) []string {
	bucketPrefix := getBucketPrefix(prefix)
	if len(bucketPrefix) < 2 || len(keyspace.VersioningRulePrefix+bucketPrefix) > quire.MaxKeyBytes {
		return nil
	}
	return []string{keyspace.HiddenPrefix + bucketPrefix, keyspace.VersioningRulePrefix + bucketPrefix}
}

// restoreBucketSettings gives the bucket that the restore recreates its versioning, lifecycle and CORS rules. An existing
// bucket keeps its own, and a copy under another name gets none, because it would retain its objects after their deletion.
func (r prefixRestorer) restoreBucketSettings(ctx context.Context, tx *quire.Tx) error {
	keys, bucketPrefix := listBucketRecordKeys(r.options.Prefix), getBucketPrefix(r.destination)
	if keys == nil || r.point.records[keys[0]].Metadata[bucketConfigName] == "" {
		return nil
	}
	record, destinationKeys := r.point.records[keys[0]], listBucketRecordKeys(r.destination)
	if destinationKeys == nil {
		return nil
	}
	results, err := tx.Read(ctx, quire.Reads{Stats: destinationKeys})
	if err != nil || results.Stats[0] != nil {
		return err
	}
	listing, err := tx.List(ctx, bucketPrefix, quire.Recursive(), quire.WithLimit(1))
	if err != nil {
		return err
	} else if destinationKeys[0] != keys[0] || len(listing.Entries) > 0 && r.destination != bucketPrefix {
		r.options.Warn(fmt.Sprintf("the S3 bucket of prefix %q does not get the versioning, lifecycle and CORS rules of the saved one", r.destination))
		return nil
	}
	metadata := maps.Clone(record.Metadata)
	metadata[bucketIDName] = rand.Text()
	if metadata[bucketConfigName], err = restartVersioning(metadata[bucketConfigName], results.Version); err != nil {
		return nil // The gateway ignores malformed settings too.
	}
	tx.Put(keys[0], nil, quire.WithContentType(record.ContentType), quire.WithMetadata(metadata))
	if rule, hasRule := r.point.records[keys[1]]; hasRule && results.Stats[1] == nil {
		tx.Put(keys[1], nil, quire.WithMetadata(rule.Metadata))
	}
	return nil
}

// restartVersioning returns config with the same status of versioning since version, because its versions are of another history.
func restartVersioning(config string, version quire.Version) (string, error) {
	var settings map[string]json.RawMessage
	var changes []quire.Version
	if err := json.Unmarshal([]byte(config), &settings); err != nil || settings[versioningConfigName] == nil {
		return config, err
	}
	if err := json.Unmarshal(settings[versioningConfigName], &changes); err != nil || len(changes) == 0 {
		return config, err
	}
	if settings[versioningConfigName] = fmt.Appendf(nil, "[%d]", version); len(changes)%2 == 0 {
		settings[versioningConfigName] = fmt.Appendf(nil, "[%d,%d]", version, version)
	}
	encoded, err := json.Marshal(settings)
	return string(encoded), err
}

package keyspace

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// RestoreMarkerPrefix starts the keys that exist only during a restore.
const RestoreMarkerPrefix = ".quire-restore-"

// IsRestoreMarker reports whether key, which starts with RestoreMarkerPrefix, continues with a SHA-256 digest.
func IsRestoreMarker(key string) bool {
	digest, err := hex.DecodeString(strings.TrimPrefix(key, RestoreMarkerPrefix))
	return err == nil && len(digest) == sha256.Size
}

// IsRestoreKey reports whether key is a restore's marker, or lies under one.
func IsRestoreKey(key string) bool {
	if !strings.HasPrefix(key, RestoreMarkerPrefix) {
		return false
	}
	marker, _, _ := strings.Cut(key, "/")
	return IsRestoreMarker(marker)
}

// Each key of an S3 multipart upload in progress contains one of the three subdirectories of S3Directory.
const (
	S3Directory        = ".quire-s3/"
	S3UploadsDirectory = S3Directory + "uploads/"
	S3PartsDirectory   = S3Directory + "parts/"
	S3StampsDirectory  = S3Directory + "age/"
)

// S3ReceiptsDirectory holds the results of completed uploads.
const S3ReceiptsDirectory = S3Directory + "done/"

// ParseS3UploadScope returns the part of key before S3Directory, if key belongs to an upload or its receipt.
func ParseS3UploadScope(key string) (scope string, isUploadState bool) {
	for _, directory := range [...]string{S3UploadsDirectory, S3PartsDirectory, S3StampsDirectory, S3ReceiptsDirectory} {
		if index := strings.LastIndex(key, directory); index >= 0 {
			return key[:index], true
		}
	}
	return "", false
}

// S3MetadataPrefix starts the metadata names that the S3 gateway sets itself.
const S3MetadataPrefix = "s3:"

const (
	// S3UploadKeyName is the metadata of the record or receipt of an upload with its key, relative to the bucket.
	S3UploadKeyName = S3MetadataPrefix + "upload:key"
	// S3UploadIDName is the metadata that the receipt of a completion shares with the object that it wrote.
	S3UploadIDName = S3MetadataPrefix + "upload-id"
	// S3PromotionName is the metadata of a copy that makes an S3 version current again, with the id of that version.
	S3PromotionName = S3MetadataPrefix + "promotion"
	// maxPromotionBytes is the longest value of S3PromotionName that does not count toward MaxMetadataBytes.
	maxPromotionBytes = 96
)

// CountMetadataBytes returns the size of metadata that MaxMetadataBytes limits.
func CountMetadataBytes(metadata map[string]string) (byteCount int) {
	for name, value := range metadata {
		if name != S3PromotionName || len(value) > maxPromotionBytes {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}

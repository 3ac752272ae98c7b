package keyspace

// RestoreMarkerPrefix starts the keys that exist only during a restore.
const RestoreMarkerPrefix = ".quire-restore-"

// Each key of an S3 multipart upload in progress contains one of the three subdirectories of S3Directory.
const (
	S3Directory        = ".quire-s3/"
	S3UploadsDirectory = S3Directory + "uploads/"
	S3PartsDirectory   = S3Directory + "parts/"
	S3StampsDirectory  = S3Directory + "age/"
)

// Package formattest proves that the data directories and backups of every release still open.
//
// testdata has one archive for each release. An archive is never changed or removed; a release that
// changes a format adds a migration. To add the archive of a new release, run
//
//	go test ./internal/testing/formattest -run TestWriteArchive -release VERSION
//
// Only the archive of 0.2.0 holds a forced recovery. A later one would shift the versions that the checks expect.
package formattest

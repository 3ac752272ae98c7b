// Package formattest proves that the data directories and backups of every release still open.
//
// testdata has one archive for each release. An archive is never changed or removed; a release that
// changes a format adds a migration. To add the archive of a new release, run
//
//	go test ./internal/testing/formattest -run TestWriteArchive -release 0.2.0
package formattest

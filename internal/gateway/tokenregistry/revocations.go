package tokenregistry

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	revocationFormatVersion = 1
	// segmentRevocationCount bounds the file that each flush rewrites.
	segmentRevocationCount = 1024
)

func newRevocation(accessKeyIDs ...string) *topologypb.TokenChange {
	return &topologypb.TokenChange{Kind: &topologypb.TokenChange_Revocation{Revocation: &topologypb.TokenRevocation{AccessKeyIds: accessKeyIDs}}}
}

// RevokeTokens revokes the valid ones of accessKeyIDs, in one change.
func RevokeTokens(ctx context.Context, leader *sequencer.Client, accessKeyIDs []string) error {
	if err := sendChange(ctx, leader, true, newRevocation(accessKeyIDs...)); !errcode.Has(err, errcode.NotFound) {
		return err
	}
	return nil
}

// ListMigratedTokens returns the valid tokens that a cluster map once had. They are the oldest, and fit one page.
func ListMigratedTokens(ctx context.Context, leader *sequencer.Client) ([]*topologypb.AccessToken, error) {
	page, err := fetchPage(ctx, leader, &tokenregistrypb.ListRequest{})
	return slices.DeleteFunc(page.GetTokens(), func(token *topologypb.AccessToken) bool { return !token.IsFromMap }), err
}

// RevocationLog durably lists the revocations that a node has seen, so that it can repeat those that a forced
// recovery drops. It has no limit, past which a token would become valid again.
type RevocationLog struct {
	fileSystem vfs.FS
	directory  string
	// flushedCount belongs to the caller of flushSegments.
	flushedCount int

	mutex        sync.Mutex
	accessKeyIDs []string
	isListed     map[string]bool
}

// OpenRevocationLog reads the segments in directory, which need not exist. It skips damaged ones, whose recent
// revocations the node fetches again.
func OpenRevocationLog(fileSystem vfs.FS, directory string, logger *slog.Logger) *RevocationLog {
	l := &RevocationLog{fileSystem: fileSystem, directory: directory, isListed: map[string]bool{}}
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot list the stored token revocations", "error", err)
	}
	for index := range names {
		payload, _, err := durable.ReadFileSince(fileSystem, l.formatSegmentPath(index), revocationFormatVersion, revocationFormatVersion)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Error("skipped a damaged file of token revocations", "error", err)
		}
		for accessKeyID := range strings.FieldsSeq(string(payload)) {
			l.addRevocation(accessKeyID)
		}
		if l.flushedCount == index*segmentRevocationCount {
			l.flushedCount = len(l.accessKeyIDs)
		}
	}
	return l
}

func (l *RevocationLog) formatSegmentPath(index int) string {
	return l.fileSystem.PathJoin(l.directory, fmt.Sprintf("%08d", index))
}

func (l *RevocationLog) addRevocation(accessKeyID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isListed[accessKeyID] {
		l.isListed[accessKeyID], l.accessKeyIDs = true, append(l.accessKeyIDs, accessKeyID)
	}
}

// ListRevocations returns the access key ids. The caller must not modify them.
func (l *RevocationLog) ListRevocations() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.accessKeyIDs)
}

func (l *RevocationLog) flushSegments() error {
	for accessKeyIDs := l.ListRevocations(); l.flushedCount < len(accessKeyIDs); {
		if err := durable.MakeDirectory(l.fileSystem, l.directory); err != nil {
			return err
		}
		index := l.flushedCount / segmentRevocationCount
		end := min(len(accessKeyIDs), (index+1)*segmentRevocationCount)
		payload := strings.Join(accessKeyIDs[index*segmentRevocationCount:end], "\n")
		if err := durable.WriteFile(l.fileSystem, l.formatSegmentPath(index), revocationFormatVersion, []byte(payload)); err != nil {
			return err
		}
		l.flushedCount = end
	}
	return nil
}

package certifier

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	tokenFilePrefix        = "tokens-"
	tokenFileFormatVersion = 1
	// A token file is replaced once the difference to it exceeds minTokenDeltaCount rows, and its rows divided by tokenDeltaDivisor.
	minTokenDeltaCount = 256
	tokenDeltaDivisor  = 32
)

// tokenFile is an immutable file with the rows of an earlier token table, so that a stored checkpoint has only
// the difference to them. The zero value is no file.
type tokenFile struct {
	name   string
	tokens []*tokentable.Token
}

// computeDelta compares rows by address, because a restored snapshot may reuse revisions.
func (f tokenFile) computeDelta(table *topologypb.TokenTable) *certifierpb.TokenDelta {
	delta, remaining := &certifierpb.TokenDelta{FileName: f.name}, table.Tokens
	for index, token := range f.tokens {
		if len(remaining) > 0 && remaining[0] == token {
			remaining = remaining[1:]
		} else {
			delta.RemovedIndexes = append(delta.RemovedIndexes, uint32(index))
		}
	}
	delta.Appended = &topologypb.TokenTable{Revision: table.Revision, DroppedRevision: table.DroppedRevision, Tokens: remaining}
	return delta
}

// storeTable returns the difference of table to f. It first writes a new file if the difference would be large.
func (f *tokenFile) storeTable(config Config, table *topologypb.TokenTable) (*certifierpb.TokenDelta, error) {
	if delta := f.computeDelta(table); len(delta.RemovedIndexes)+len(delta.Appended.Tokens) <= max(minTokenDeltaCount, len(f.tokens)/tokenDeltaDivisor) {
		return delta, nil
	}
	payload := marshalMessage(table)
	*f = tokenFile{name: fmt.Sprintf("%s%.16x", tokenFilePrefix, sha256.Sum256(payload)), tokens: table.Tokens}
	return f.computeDelta(table), durable.WriteFile(config.FS, config.FS.PathJoin(config.Directory, f.name), tokenFileFormatVersion, payload)
}

// removeOtherFiles requires a durable checkpoint that names f.
func (f tokenFile) removeOtherFiles(config Config) error {
	names, err := config.FS.List(config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, tokenFilePrefix) && name != f.name {
			err = errors.Join(err, config.FS.Remove(config.FS.PathJoin(config.Directory, name)))
		}
	}
	return err
}

// loadTokenFile replaces the TokenDelta of a stored checkpoint, if it has one, by Tokens.
func loadTokenFile(config Config, checkpoint *certifierpb.Checkpoint) (tokenFile, error) {
	delta, stored := checkpoint.TokenDelta, &topologypb.TokenTable{}
	if delta.GetAppended() == nil {
		return tokenFile{}, nil
	}
	if delta.FileName != "" {
		payload, err := durable.ReadFile(config.FS, config.FS.PathJoin(config.Directory, delta.FileName), tokenFileFormatVersion)
		if errors.Is(err, fs.ErrNotExist) || err == nil && stored.UnmarshalVT(payload) != nil {
			return tokenFile{}, fmt.Errorf("token file %s is missing or malformed: %w", delta.FileName, ErrCorrupt)
		} else if err != nil {
			return tokenFile{}, err
		}
	}
	var tokens []*tokentable.Token
	for index, token := range stored.Tokens {
		if _, isRemoved := slices.BinarySearch(delta.RemovedIndexes, uint32(index)); !isRemoved {
			tokens = append(tokens, token)
		}
	}
	checkpoint.Tokens, checkpoint.TokenDelta = delta.Appended, nil
	checkpoint.Tokens.Tokens = slices.Concat(tokens, delta.Appended.Tokens)
	return tokenFile{name: delta.FileName, tokens: stored.Tokens}, nil
}

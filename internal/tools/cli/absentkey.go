package cli

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/palisade-docs/quire"
)

// explainAbsentKey adds the next step to the ErrNotFound of a read of key.
func explainAbsentKey(ctx context.Context, reader quire.Reader, key string, err error) error {
	if !errors.Is(err, quire.ErrNotFound) {
		return err
	}
	directory := strings.TrimSuffix(key, "/") + "/"
	if listing, listErr := reader.List(ctx, directory, quire.WithLimit(1)); listErr == nil && len(listing.Entries)+len(listing.Prefixes) > 0 {
		return addHint(err, "It is a directory: `quire ls %s` lists it, and `quire export` copies it.", quoteForShell(directory))
	}
	// Files from macOS often have decomposed accents, which look the same as the typed ones.
	for _, alternative := range []string{norm.NFC.String(key), norm.NFD.String(key)} {
		if _, statErr := reader.Stat(ctx, alternative); statErr == nil {
			return addHint(err, "The key %s exists, in another Unicode normalization (%+q). Copy it from here.", quoteForShell(alternative), alternative)
		}
	}
	return addHint(err, "`quire ls %s` lists the keys next to it.", quoteForShell(key[:strings.LastIndexByte(key, '/')+1]))
}

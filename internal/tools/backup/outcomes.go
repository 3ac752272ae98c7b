package backup

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/palisade-docs/quire"
)

// saveOutcomes stores the decisions of chosen transaction ids. Each page is a file like a large body.
func (w *writer) saveOutcomes(ctx context.Context, client *quire.Client) error {
	for page, err := range client.ExportOutcomes(ctx, w.manifest.version) {
		if err != nil {
			return err
		}
		name := sha256.Sum256(page)
		w.manifest.outcomePages, w.largeBodies[name] = append(w.manifest.outcomePages, name), true
		if _, err := w.readOutcomePage(name); err == nil {
			continue
		}
		if err := w.writeFile(w.getFilePath(bodiesName, name), page); err != nil {
			return err
		}
		if _, err := w.readOutcomePage(name); err != nil {
			return err
		}
	}
	return nil
}

// readOutcomePage returns a verified page.
func (s store) readOutcomePage(name digest) ([]byte, error) {
	path := s.getFilePath(bodiesName, name)
	file, _, err := s.openFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	page, err := io.ReadAll(io.LimitReader(file, maxTableBytes))
	if actual := sha256.Sum256(page); err == nil && actual != name {
		return nil, newDamageError(path, "has SHA-256 %x (transaction outcomes)", actual)
	}
	return page, err
}

// restoreOutcomes runs after the objects, so that the version of each outcome includes its writes.
func (r *restorer) restoreOutcomes(ctx context.Context) error {
	for _, name := range r.manifest.outcomePages {
		page, err := r.readOutcomePage(name)
		if err == nil {
			err = r.client.ImportOutcomes(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

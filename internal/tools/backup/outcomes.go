package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// saveOutcomes stores the decisions of chosen transaction ids. Each page is a file like a large body.
func (w *writer) saveOutcomes(ctx context.Context, client *quire.Client) error {
	return w.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		for page, err := range client.ExportOutcomes(ctx, w.manifest.version) {
			if err != nil {
				return err
			}
			submit(w.addOutcomePage(page))
		}
		return nil
	})
}

// addOutcomePage adds page to the manifest, and returns the function that saves it.
func (w *writer) addOutcomePage(page []byte) (savePage func() error) {
	name := sha256.Sum256(page)
	isRepeated := w.largeBodies[name]
	w.manifest.outcomePages, w.largeBodies[name] = append(w.manifest.outcomePages, name), true
	return func() error {
		if isRepeated {
			return nil
		} else if _, isUnlisted := w.lookUpRemoteBody(name); !isUnlisted {
			if _, err := w.readOutcomePage(name); err == nil {
				return nil
			}
		}
		return w.writeVerifiedFile(formatFileName(bodiesName, name), page)
	}
}

// readOutcomePage returns a verified page.
func (s store) readOutcomePage(name digest) ([]byte, error) {
	if s.scratch != nil {
		if page, isDerived, err := s.scratch.getValue(scratchOutcomePage, name); isDerived || err != nil {
			return page, err
		}
	}
	return s.readHashedFile(formatFileName(bodiesName, name), name)
}

// hasOutcomes is false for a version of release 0.2.0 or earlier.
func (m *manifest) hasOutcomes() bool { return m.clusterID != "" }

var suspensionPageName = sha256.Sum256([]byte(api.SuspensionPage))

// hasSuspensionPage reports whether the source refused chosen ids, because it lacked outcomes itself.
func (m *manifest) hasSuspensionPage() bool {
	return slices.Contains(m.outcomePages, suspensionPageName)
}

// importedMetadataName is in the marker's metadata once the cluster has every outcome page.
const importedMetadataName = "outcomes-imported"

// restoreOutcomes runs after the objects, so that the version of each outcome includes its writes.
func (r *restorer) restoreOutcomes(ctx context.Context) error {
	if !r.manifest.hasOutcomes() {
		return nil
	}
	marker, err := r.client.Stat(ctx, r.markerKey)
	if err == nil && marker.Metadata[importedMetadataName] == "" {
		err = r.importOutcomePages(ctx)
	}
	if err != nil {
		return err
	}
	if r.manifest.hasSuspensionPage() {
		return r.client.ImportOutcomes(ctx, []byte(api.SuspensionPage))
	}
	return r.client.FinishOutcomeImport(ctx)
}

// importOutcomePages imports the commits first. A backup may also have an abort of the same id, which a recovery has dropped.
func (r *restorer) importOutcomePages(ctx context.Context) error {
	hasDecisions, hasOwners := false, false
	for _, selectsCommits := range []bool{true, false} {
		for _, name := range r.manifest.outcomePages {
			if name == suspensionPageName {
				continue
			}
			page, err := r.readOutcomePage(name)
			isOwnerPage := bytes.HasPrefix(page, []byte{api.OwnerPageFormat})
			hasDecisions, hasOwners = hasDecisions || !isOwnerPage, hasOwners || isOwnerPage
			if bytes.HasPrefix(page, []byte{api.DecisionPageFormat}) {
				page = api.SelectDecisions(page, selectsCommits)
			} else if selectsCommits {
				page = nil
			}
			if err == nil && page != nil {
				err = r.client.ImportOutcomes(ctx, page)
			}
			if err != nil {
				return err
			}
		}
	}
	if hasDecisions && !hasOwners {
		page := api.UnknownOwnersPage
		if r.manifest.clusterID == r.client.GetClusterID() {
			page = api.UnknownFormerOwnersPage
		}
		if err := r.client.ImportOutcomes(ctx, []byte(page)); err != nil {
			return err
		}
	}
	_, err := r.client.Copy(ctx, r.markerKey, r.markerKey, quire.Overwrite(), quire.ReplaceAttributes("", map[string]string{comparedAttribute: "true", importedMetadataName: "true"}))
	return err
}

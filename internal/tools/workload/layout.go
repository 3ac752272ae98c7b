package workload

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// foldersPerBlock consecutive folders of one tenant belong to the same part, so that every part
// finds destinations within the tenant.
const foldersPerBlock = 16

// layout is the set of folders of a run: a generated namespace or an imported tree.
type layout struct {
	// folders of one tenant are consecutive.
	folders       []folderLayout
	tenantCount   int
	manifestBytes int
	vocabulary    *namespace.Vocabulary
	// generated is nil for a tree.
	generated *namespace.Namespace
}

type folderLayout struct {
	// prefix is empty for a folder that belongs to another part, unless the parts share their folders.
	prefix string
	tenant int32
	// targetSize is the file count that the run maintains.
	targetSize int32
	partIndex  int32
	// isActive is set if ordinary transactions use the folder as a source and as a destination.
	isActive bool
	// isOwned is set if this part surveys and audits the folder.
	isOwned bool
}

// findGeneratedLayout returns the layout of the namespace that Load stored.
func findGeneratedLayout(ctx context.Context, backend Backend, part Part) (*layout, error) {
	parameters, err := readParameters(ctx, backend)
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("the store holds no namespace; run the load command first: %w", err)
	}
	if err != nil {
		return nil, err
	}
	generated, err := namespace.New(parameters)
	if err != nil {
		return nil, err
	}
	isComplete, err := isLoadComplete(ctx, backend)
	if err != nil {
		return nil, err
	}
	if !isComplete {
		return nil, fmt.Errorf("the load is incomplete; repeat the load command for each part missing from %s", loadedPartPrefix)
	}
	return newGeneratedLayout(generated, part), nil
}

func newGeneratedLayout(generated *namespace.Namespace, part Part) *layout {
	l := &layout{
		folders: make([]folderLayout, generated.GetFolderCount()), tenantCount: generated.GetTenantCount(),
		manifestBytes: generated.Parameters.ManifestBytes, vocabulary: generated.Vocabulary, generated: generated,
	}
	block := -1
	for tenant := range l.tenantCount {
		first, end := generated.GetTenantFolders(tenant)
		for folder := first; folder < end; folder++ {
			// A tenant's last block also takes the remainder.
			if folder == first || (folder-first)%foldersPerBlock == 0 && end-folder >= foldersPerBlock {
				block++
			}
			firstFile, endFile := generated.GetLoadedFiles(folder)
			l.folders[folder] = folderLayout{
				tenant: int32(tenant), targetSize: int32(endFile - firstFile), partIndex: int32(block % part.Count),
				isActive: endFile-firstFile >= movesPerTransaction, isOwned: block%part.Count == part.Index,
			}
			if l.folders[folder].isOwned {
				l.folders[folder].prefix = generated.GetFolderPrefix(folder)
			}
		}
	}
	return l
}

// generateAllPrefixes lets this part of a generated namespace use the folders of the others.
func (l *layout) generateAllPrefixes() {
	for index := range l.folders {
		if !l.folders[index].isOwned {
			l.folders[index].prefix = l.generated.GetFolderPrefix(index)
		}
	}
}

// findTreeLayout returns the folders under treePrefix. Each top-level directory is a tenant.
func findTreeLayout(ctx context.Context, backend Backend, treePrefix string, seed uint64) (*layout, error) {
	treePrefix = strings.TrimSuffix(treePrefix, "/") + "/"
	snapshot, err := backend.OpenSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("open a snapshot of tree %q: %w", treePrefix, err)
	}
	defer snapshot.Close()
	fileCounts := map[string]int32{}
	err = snapshot.VisitKeys(ctx, treePrefix, func(key string) {
		name := getBaseName(key)
		prefix := key[:len(key)-len(name)]
		fileCount := fileCounts[prefix]
		if isMovable(name) {
			fileCount++
		}
		fileCounts[prefix] = fileCount
	})
	if err != nil {
		return nil, fmt.Errorf("scan tree %q: %w", treePrefix, err)
	}
	l := &layout{manifestBytes: namespace.DefaultManifestBytes, vocabulary: namespace.NewVocabulary(seed)}
	previousTenant := ""
	for _, prefix := range slices.Sorted(maps.Keys(fileCounts)) {
		tenant, _, _ := strings.Cut(prefix[len(treePrefix):], "/")
		if l.tenantCount == 0 || tenant != previousTenant {
			l.tenantCount++
			previousTenant = tenant
		}
		l.folders = append(l.folders, folderLayout{
			prefix: prefix, tenant: int32(l.tenantCount - 1), targetSize: fileCounts[prefix],
			isActive: fileCounts[prefix] >= movesPerTransaction, isOwned: true,
		})
	}
	return l, nil
}

// listOwnedFolders returns the folders of this part that satisfy isIncluded.
func (l *layout) listOwnedFolders(isIncluded func(*folderLayout) bool) []int {
	var folders []int
	for index := range l.folders {
		if folder := &l.folders[index]; folder.isOwned && isIncluded(folder) {
			folders = append(folders, index)
		}
	}
	return folders
}

// isMovable reports whether folder transactions may move the object called name. A key that ends
// with "/" has an empty name.
func isMovable(name string) bool {
	if name == ManifestName || name == "" {
		return false
	}
	_, isUpload := parseUploadNumber(name)
	return !isUpload
}

// getMovedName returns a name for the file at key that no other file has.
//
// A generated name is already unique. Names in a tree repeat, so the first move inserts a tag,
// the hash of the original key, before the extension. Later moves keep it, which bounds the length.
func (l *layout) getMovedName(key string) string {
	const tagMarker, tagDigitCount = "~q", 12
	name := getBaseName(key)
	if l.generated != nil {
		return name
	}
	extension := path.Ext(name)
	stem := name[:len(name)-len(extension)]
	if len(stem) >= len(tagMarker)+tagDigitCount && strings.HasSuffix(stem[:len(stem)-tagDigitCount], tagMarker) {
		return name
	}
	hash := fnv.New64a()
	hash.Write([]byte(key))
	sum := hash.Sum64()
	return fmt.Sprintf("%s%s%0*x%s", stem, tagMarker, tagDigitCount, (sum^sum>>48)&(1<<48-1), extension)
}

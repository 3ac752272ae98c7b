package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	foldersPerScanRead    = 32
	scanConcurrency       = 96
	maxListedProblemCount = 20
)

// AuditReport is the result of an audit.
type AuditReport struct {
	AuditOK           bool  `json:"audit_ok"`
	AuditedFileCount  int64 `json:"audited_file_count"`
	AuditProblemCount int   `json:"audit_problem_count"`
	// AuditProblems describes the first problems.
	AuditProblems []string `json:"audit_problems,omitempty"`
}

// problemLog collects the violations that a run or an audit finds.
type problemLog struct {
	mutex        sync.Mutex
	count        int
	descriptions []string
}

func (p *problemLog) addProblem(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count++; p.count <= maxListedProblemCount {
		p.descriptions = append(p.descriptions, fmt.Sprintf(format, arguments...))
	}
}

func (p *problemLog) buildReport(fileCount int64) AuditReport {
	return AuditReport{AuditOK: p.count == 0, AuditedFileCount: fileCount, AuditProblemCount: p.count, AuditProblems: p.descriptions}
}

// Audit checks at one snapshot that every loaded file exists exactly once and that every folder
// has a manifest. It needs no record of the commits, so it may follow or accompany a split run.
func Audit(ctx context.Context, backend Backend) (AuditReport, error) {
	layout, err := findGeneratedLayout(ctx, backend, Part{Count: 1})
	if err != nil {
		return AuditReport{}, err
	}
	var problems problemLog
	fileCensus := newCensus(layout, &problems)
	if err := scanFolders(ctx, backend, layout, fileCensus.addFolder); err != nil {
		return AuditReport{}, err
	}
	fileCensus.reportMissingFiles()
	return problems.buildReport(fileCensus.fileCount.Load()), nil
}

// scanFolders calls visit, concurrently, with each owned folder at one snapshot.
func scanFolders(ctx context.Context, backend Backend, layout *layout, visit func(folder int, contents FolderContents)) error {
	var snapshot Snapshot
	err := retryCall(ctx, func(ctx context.Context) (err error) {
		snapshot, err = backend.OpenSnapshot(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("open a snapshot: %w", err)
	}
	defer snapshot.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	for folders := range slices.Chunk(layout.listOwnedFolders(func(*folderLayout) bool { return true }), foldersPerScanRead) {
		group.Go(func() error {
			prefixes := make([]string, len(folders))
			for index, folder := range folders {
				prefixes[index] = layout.folders[folder].prefix
			}
			return retryCall(groupCtx, func(ctx context.Context) error {
				contents, err := snapshot.ReadFolders(ctx, prefixes)
				if err != nil {
					return fmt.Errorf("read %d folders from %q: %w", len(prefixes), prefixes[0], err)
				}
				for index, folder := range folders {
					visit(folder, contents[index])
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// census counts files and, in a generated namespace, checks them against the load.
type census struct {
	layout    *layout
	problems  *problemLog
	fileCount atomic.Int64
	// seenFiles has one bit per file id.
	seenFiles []atomic.Uint64
}

func newCensus(layout *layout, problems *problemLog) *census {
	c := &census{layout: layout, problems: problems}
	if layout.generated != nil {
		c.seenFiles = make([]atomic.Uint64, layout.generated.Parameters.ObjectCount/64+1)
	}
	return c
}

func (c *census) addFolder(folder int, contents FolderContents) {
	generated := c.layout.generated
	if generated != nil && len(contents.Manifest) != c.layout.manifestBytes {
		c.problems.addProblem("folder %q has a manifest of %d bytes, expected %d", c.layout.folders[folder].prefix, len(contents.Manifest), c.layout.manifestBytes)
	}
	var fileCount int64
	var expectedName []byte
	for _, entry := range contents.Entries {
		name := getBaseName(entry.Key)
		if !isMovable(name) {
			continue
		}
		fileCount++
		if generated == nil {
			continue
		}
		file, isValid := generated.ParseFileID(name)
		if isValid {
			expectedName = generated.AppendFileName(expectedName[:0], file)
		}
		if !isValid || name != string(expectedName) {
			c.problems.addProblem("key %q is not a file of the namespace", entry.Key)
		} else if bit := uint64(1) << (file % 64); c.seenFiles[file/64].Or(bit)&bit != 0 {
			c.problems.addProblem("file %q exists more than once", entry.Key)
		}
	}
	c.fileCount.Add(fileCount)
}

// reportMissingFiles requires that every folder of a generated namespace was added.
func (c *census) reportMissingFiles() {
	for file := range c.layout.generated.Parameters.ObjectCount {
		if c.seenFiles[file/64].Load()&(1<<(file%64)) == 0 {
			c.problems.addProblem("file %q is missing", c.layout.generated.AppendFileName(nil, file))
		}
	}
}

// surveyFolders initializes the ledger, the uploads and the file locations from the store.
func (r *runner) surveyFolders(ctx context.Context) error {
	return scanFolders(ctx, r.backend, r.layout, func(folder int, contents FolderContents) {
		summary, err := r.ledger.summarizeFolder(contents)
		if err != nil {
			r.problems.addProblem("folder %q before the run: %v", r.layout.folders[folder].prefix, err)
		}
		r.ledger.folders[folder].expected = summary
		for _, entry := range contents.Entries {
			if number, isUpload := parseUploadNumber(getBaseName(entry.Key)); isUpload {
				r.uploads.addSurveyed(upload{folder: folder, number: number, checksum: entry.Checksum, exists: true})
			} else {
				r.setFileLocation(entry.Key, folder)
			}
		}
	})
}

// auditFolders resolves the unknown outcomes and compares the owned folders with the ledger.
// An audit that cannot finish has failed.
func (r *runner) auditFolders(ctx context.Context) AuditReport {
	fileCensus := newCensus(r.layout, &r.problems)
	err := cmp.Or(ctx.Err(), r.ledger.resolveOutcomes(ctx))
	if err == nil && r.sharing != nil {
		err = r.exchangeChanges(ctx)
	}
	if err == nil {
		err = scanFolders(ctx, r.backend, r.layout, func(folder int, contents FolderContents) {
			fileCensus.addFolder(folder, contents)
			r.compareFolder(folder, contents)
		})
	}
	if err != nil {
		r.problems.addProblem("the audit is incomplete: %v", err)
	} else if r.layout.generated != nil && r.options.Part.Count == 1 {
		fileCensus.reportMissingFiles()
	}
	return r.problems.buildReport(fileCensus.fileCount.Load())
}

func (r *runner) compareFolder(folder int, contents FolderContents) {
	prefix, expected := r.layout.folders[folder].prefix, r.ledger.folders[folder].expected
	actual, err := r.ledger.summarizeFolder(contents)
	switch {
	case err != nil:
		r.problems.addProblem("folder %q: %v", prefix, err)
	case actual.revision != expected.revision:
		r.problems.addProblem("folder %q has manifest revision %d, expected %d", prefix, actual.revision, expected.revision)
	case actual.manifestCRC != expected.manifestCRC:
		r.problems.addProblem("folder %q has a manifest that differs from the acknowledged revision %d", prefix, expected.revision)
	}
	switch {
	case actual.fileCount != expected.fileCount:
		r.problems.addProblem("folder %q has %d files, expected %d", prefix, actual.fileCount, expected.fileCount)
	case actual.digest != expected.digest:
		r.problems.addProblem("folder %q has names or checksums that differ from the acknowledged commits", prefix)
	}
}

package namespace

import (
	"fmt"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// FormatVersion identifies the generator's output.
const FormatVersion = 1

// Defaults and limits of Parameters.
const (
	DefaultObjectBytes   = 2048
	DefaultManifestBytes = 512

	MinObjectCount   = 200
	MaxObjectCount   = 2_000_000_000
	MaxObjectBytes   = 4 << 20
	MinManifestBytes = 64
	MaxManifestBytes = 1 << 20
)

const (
	objectsPerTenant = 2000
	minTenantCount   = 8
	medianFolderSize = 30
	meanFolderSize   = 50
	maxFolderSize    = 2000
)

// Labels of the independent random sequences.
const (
	labelVocabulary = iota
	labelFolderSizes
	labelTenantNames
	labelFolderPaths
	labelFileNames
	labelNotes
)

// Parameters determine a namespace.
type Parameters struct {
	FormatVersion int    `json:"format_version"`
	ObjectCount   int    `json:"object_count"`
	Seed          uint64 `json:"seed"`
	ObjectBytes   int    `json:"object_size"`
	ManifestBytes int    `json:"manifest_size"`
}

// Validate returns an error that names the first parameter outside its limits.
func (p Parameters) Validate() error {
	switch {
	case p.FormatVersion != FormatVersion:
		return fmt.Errorf("namespace format version is %d; this program supports %d", p.FormatVersion, FormatVersion)
	case p.ObjectCount < MinObjectCount || p.ObjectCount > MaxObjectCount:
		return fmt.Errorf("object count %d is outside %d to %d", p.ObjectCount, MinObjectCount, MaxObjectCount)
	case p.ObjectBytes < 1 || p.ObjectBytes > MaxObjectBytes:
		return fmt.Errorf("object size %d is outside 1 to %d bytes", p.ObjectBytes, MaxObjectBytes)
	case p.ManifestBytes < MinManifestBytes || p.ManifestBytes > MaxManifestBytes:
		return fmt.Errorf("manifest size %d is outside %d to %d bytes", p.ManifestBytes, MinManifestBytes, MaxManifestBytes)
	}
	return nil
}

// Namespace numbers tenants, folders and files from 0. A tenant has consecutive folders, and a
// folder is loaded with consecutive files. It is safe for concurrent use.
type Namespace struct {
	Parameters Parameters
	Vocabulary *Vocabulary
	// firstFolders is indexed by tenant and firstFiles by folder. Each ends with the total count.
	firstFolders []int
	firstFiles   []uint32
}

// New returns the namespace of parameters.
func New(parameters Parameters) (*Namespace, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	n := &Namespace{Parameters: parameters, Vocabulary: NewVocabulary(parameters.Seed)}
	weights := distribution.GetZipfWeights(max(minTenantCount, parameters.ObjectCount/objectsPerTenant), 1)
	remainingWeight := 0.0
	for _, weight := range weights {
		remainingWeight += weight
	}
	random := distribution.NewRandom(parameters.Seed, labelFolderSizes)
	sigma := math.Sqrt(2 * math.Log(float64(meanFolderSize)/medianFolderSize))
	nextFile := 0
	for _, weight := range weights {
		n.firstFolders = append(n.firstFolders, len(n.firstFiles))
		endFile := nextFile + int(math.Round(float64(parameters.ObjectCount-nextFile)*weight/remainingWeight))
		remainingWeight -= weight
		for nextFile < endFile {
			size := int(math.Round(medianFolderSize * math.Exp(sigma*random.NormFloat64())))
			n.firstFiles = append(n.firstFiles, uint32(nextFile))
			nextFile = min(nextFile+min(max(size, 1), maxFolderSize), endFile)
		}
	}
	n.firstFolders = append(n.firstFolders, len(n.firstFiles))
	n.firstFiles = append(n.firstFiles, uint32(nextFile))
	return n, nil
}

// GetTenantCount returns the number of tenants. Tenant 0 is the largest.
func (n *Namespace) GetTenantCount() int { return len(n.firstFolders) - 1 }

// GetFolderCount returns the number of folders.
func (n *Namespace) GetFolderCount() int { return len(n.firstFiles) - 1 }

// GetTenantFolders returns the half-open range of the folders of tenant.
func (n *Namespace) GetTenantFolders(tenant int) (first, end int) {
	return n.firstFolders[tenant], n.firstFolders[tenant+1]
}

// GetLoadedFiles returns the half-open range of the files that folder is loaded with.
func (n *Namespace) GetLoadedFiles(folder int) (first, end int) {
	return int(n.firstFiles[folder]), int(n.firstFiles[folder+1])
}

// AppendNote appends the body of file.
func (n *Namespace) AppendNote(buffer []byte, file int) []byte {
	sequence := n.newSequence(labelNotes, file)
	return n.Vocabulary.AppendText(buffer, n.Parameters.ObjectBytes, &sequence)
}

func (n *Namespace) findTenant(folder int) int {
	successor, _ := slices.BinarySearch(n.firstFolders, folder+1)
	return successor - 1
}

func (n *Namespace) newSequence(label uint64, index int) distribution.Sequence {
	return distribution.Sequence(distribution.DeriveSeed(distribution.DeriveSeed(n.Parameters.Seed, label), uint64(index)))
}

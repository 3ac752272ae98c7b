package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// Names of the mixes.
const (
	MixTransactions = "transactions"
	MixPeak         = "peak"
)

const (
	transactionOperationName = "transaction"
	readExponent             = 0.99
)

// targetKind says how the argument of an operation is drawn.
type targetKind int

const (
	// targetSourceFolder follows Skew.
	targetSourceFolder targetKind = iota
	// targetReadFolder and targetReadFile follow Zipf 0.99 without a cap.
	targetReadFolder
	targetReadFile
)

// operation is one row of a mix.
type operation struct {
	// name is the operation's key in Report.Operations.
	name string
	// weight is the number of arrivals per 100 folder transactions.
	weight  float64
	target  targetKind
	execute func(ctx context.Context, w *worker, target int) result
	// isHeadline includes the operation in the report's top-level fields.
	isHeadline bool
	// statistics is set by the run.
	statistics *statistics
}

// result is the outcome of one operation.
type result struct {
	// attemptCount is 0 for an operation whose attempts are not observed.
	attemptCount int
	err          error
	// startedAt is when a worker began the operation. firstReadAt and lastReadAt are when the first
	// and the last attempt of a folder transaction had read the folder.
	startedAt, firstReadAt, lastReadAt time.Duration
	// errorCode is set for a failure, and stages for a traced folder transaction.
	errorCode string
	stages    []TracedStage
}

// getMix returns the operations of the mix called name, the folder transaction first, or nil.
func getMix(name string) []*operation {
	transaction := &operation{name: transactionOperationName, weight: 100, execute: runFolderTransaction, isHeadline: true}
	return map[string][]*operation{
		MixTransactions: {transaction},
		MixPeak: {
			transaction,
			{name: "get", weight: 300, target: targetReadFile, execute: runGet},
			{name: "stat", weight: 300, target: targetReadFile, execute: runStat},
			{name: "list", weight: 300, target: targetReadFolder, execute: runList},
			{name: "upload", weight: 5.0 / 3, execute: runUpload},
			{name: "overwrite", weight: 5.0 / 3, execute: runOverwrite},
			{name: "delete", weight: 5.0 / 3, execute: runDelete},
		},
	}[name]
}

// replaceTransactions makes variant take percent of the folder transactions.
func (r *runner) replaceTransactions(percent float64, variant *operation) {
	r.operations[0].weight -= percent
	variant.weight = percent
	r.operations = append(r.operations, variant)
}

func hasTarget(operations []*operation, target targetKind) bool {
	return slices.ContainsFunc(operations, func(o *operation) bool { return o.target == target })
}

// arrivalSampler draws operations and their targets. It does not depend on the part.
type arrivalSampler struct {
	operations     []*operation
	operationTable distribution.AliasTable
	// arrivalsPerTransaction is the ratio of all arrivals to folder transactions.
	arrivalsPerTransaction float64
	readFolders, readFiles popularity
}

// popularity draws indexes by Zipf rank.
type popularity struct {
	ranks   *distribution.Zipf
	indexes distribution.Permutation
}

func newPopularity(count int, random *rand.Rand) popularity {
	return popularity{ranks: distribution.NewZipf(count, readExponent), indexes: distribution.NewPermutation(count, random)}
}

func (p popularity) drawIndex(random *rand.Rand) int {
	return p.indexes.GetIndex(p.ranks.DrawRank(random))
}

func newArrivalSampler(operations []*operation, layout *layout, seed uint64) *arrivalSampler {
	random := distribution.NewRandom(seed, labelReadRanks)
	s := &arrivalSampler{operations: operations, readFolders: newPopularity(len(layout.folders), random)}
	if layout.generated != nil {
		s.readFiles = newPopularity(layout.generated.Parameters.ObjectCount, random)
	}
	weights := make([]float64, len(operations))
	for index, operation := range operations {
		weights[index] = operation.weight
		s.arrivalsPerTransaction += operation.weight / 100
	}
	s.operationTable = distribution.NewAliasTable(weights)
	return s
}

func (s *arrivalSampler) drawArrival(random *rand.Rand, sourceFolders distribution.AliasTable) arrival {
	next := arrival{operation: s.operations[s.operationTable.DrawIndex(random.Uint64())]}
	switch next.operation.target {
	case targetSourceFolder:
		next.target = sourceFolders.DrawIndex(random.Uint64())
	case targetReadFolder:
		next.target = s.readFolders.drawIndex(random)
	case targetReadFile:
		next.target = s.readFiles.drawIndex(random)
	}
	return next
}

// ownsArrival reports whether this part executes next. Exactly one part does, except for the read of a file that has moved
// in shared folders: its previous mover reads it too, until that has missed it once.
func (r *runner) ownsArrival(next arrival) bool {
	if next.operation.target == targetReadFile {
		return r.fileLocations[next.target].Load() != 0
	}
	return r.layout.folders[next.target].isOwned
}

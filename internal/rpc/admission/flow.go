package admission

import (
	"hash/fnv"
	"hash/maphash"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

var flowSeed = maphash.MakeSeed()

// Flow is the unit of fairness. It holds hashes, so it retains no request. The zero value is the
// flow of a Queue that has only one.
type Flow struct{ principal, prefix uint64 }

// NewFlow returns the flow of the keys of a principal that equal key up to the first "/". Keys
// without one form a single flow.
func NewFlow(principalName, key string) Flow {
	key = strings.TrimPrefix(key, keyspace.HiddenPrefix)
	return NewClassFlow(principalName, key[:strings.IndexByte(key, '/')+1])
}

// NewClassFlow returns the flow of a class of requests whose keys are unknown.
func NewClassFlow(principalName, className string) Flow {
	// All nodes must agree on the hash of a principal, whose name no caller chooses.
	principalHash := fnv.New64a()
	principalHash.Write([]byte(principalName))
	return Flow{principal: principalHash.Sum64(), prefix: maphash.String(flowSeed, className)}
}

// getKey combines the two hashes asymmetrically.
func (f Flow) getKey() uint64 { return 3*f.principal + f.prefix }

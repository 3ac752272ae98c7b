package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/data/shard"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// value is the state of a key inside a transaction. The zero value is an absent key.
type value struct {
	descriptor []byte
	body       *newBody
	// movedFrom is the key that the object has at the snapshot, if moves or copies in place have brought it here.
	// It may equal the object's present key until all writes are applied.
	movedFrom string
}

func (v value) exists() bool { return len(v.descriptor) > 0 || v.body != nil }

// getDescriptor returns the encoded descriptor, once placeBodies has run.
func (v value) getDescriptor() []byte {
	if v.body != nil {
		return v.body.encoded
	}
	return v.descriptor
}

// keyState is a key that the transaction has read from the snapshot or written.
type keyState struct {
	key string
	value
	// isLoaded is set once the value at the snapshot is known.
	isLoaded, isWritten bool
}

// planner applies a transaction's writes in order on top of its snapshot, and records each
// dependency on that snapshot in reads.
type planner struct {
	shards   shardReader
	snapshot keyspace.Version
	reads    *readSet
	states   []keyState
	// indexByKey is nil while a linear search of states is faster.
	indexByKey map[string]int
	writeCount int
	// operandBytes counts the keys and descriptors that the plan has loaded or derived.
	operandBytes int
	memory       memoryMeter
	// uncheckedKeys are destinations that the plan takes to be absent without having read them. The
	// record may be proposed only if they are.
	uncheckedKeys []string
}

// planCommit resolves writes, stores their bodies, and fills the keys and ranges of attempt.record.
func (g *Gateway) planCommit(ctx context.Context, attempt *commitAttempt, writes []write) ([]object.Mutation, error) {
	defer tracing.StartSpan(ctx, "gateway.plan").End()
	record, reads, p := &attempt.record, &attempt.reads, &attempt.planner
	clientReadKeys := sortDistinct(slices.Clone(reads.keys))
	*p = planner{
		shards: g.shards, snapshot: record.Snapshot, reads: reads,
		states: make([]keyState, 0, 2*len(writes)), memory: memoryMeter{ctx: ctx},
	}
	timer := g.metrics.resolveSeconds.StartTimer(ctx)
	if len(writes) == 1 && writes[0].past != nil {
		attempt.revert = new(quirev1.RevertResult)
		if err := (revertPlan{planner: p, write: writes[0], result: attempt.revert}).planWrites(ctx, g.pinRevertSource); err != nil {
			return nil, err
		}
	} else if err := (versionPlan{p}).loadSources(ctx, writes, g.pinRevertSource); err != nil {
		return nil, err
	} else if err := p.applyWrites(ctx, writes); err != nil {
		// An earlier write may have failed.
		return nil, cmp.Or(checkAbsence(ctx, g.shards, p.snapshot, p.uncheckedKeys), err)
	}
	if err := reads.expandListings(ctx, p.shards, p.snapshot, p.chargeBytes); err != nil {
		return nil, err
	}
	scopes := g.getTokenScopes()
	tombstones := p.listTombstoneReads(scopes, false)
	if attempt.guard != nil {
		attempt.guard.guardedKeys = p.listGuardedKeys(true)
	}
	timer.Stop()

	written := slices.DeleteFunc(p.states, func(state keyState) bool { return !state.isWritten })
	slices.SortFunc(written, func(a, b keyState) int { return strings.Compare(a.key, b.key) })
	for index := range written {
		if state := &written[index]; state.movedFrom == state.key {
			state.movedFrom = ""
		}
	}
	record.ReadKeys, record.ReadRanges = sortDistinct(reads.keys), keyspace.NewRangeSet(reads.ranges...)
	if readCount := len(record.ReadKeys) + len(reads.witnesses) + 2*len(record.ReadRanges); readCount > keyspace.MaxReadCount {
		return nil, newReadLimitError(readCount)
	}
	if err := checkSpace(g.config.View.GetState(), written); err != nil {
		return nil, err
	}
	if len(tombstones.keys) > 0 {
		record.ReadKeys = sortDistinct(append(record.ReadKeys, tombstones.keys...))
		record.ReadRanges = keyspace.NewRangeSet(append(record.ReadRanges, tombstones.ranges...)...)
	}
	if attempt.guard != nil {
		if err := attempt.guard.checkPlan(ctx, record.Snapshot, written); err != nil {
			return nil, err
		}
	}
	if err := g.reserveQuotas(ctx, attempt, written); err != nil {
		return nil, err
	}
	written = addTombstones(ctx, written, writes)
	record.WriteKeys = make([]string, 0, len(written))
	for _, state := range written {
		record.WriteKeys = append(record.WriteKeys, state.key)
	}
	if err := g.placeBodies(ctx, attempt, written, clientReadKeys); err != nil {
		return nil, err
	}
	if err := g.chargeMutations(p, written, estimateStatedMutationBytes(writes)); err != nil {
		return nil, err
	}
	if err := attempt.changeTime.stampTransfers(written); err != nil {
		return nil, err
	}
	if attempt.dependsOnWrites {
		attempt.dependOnWrites(written, scopes)
	} else if attempt.guardVersion != 0 && hasUnreadWrite(record) {
		record.GuardVersion, record.GuardGroup = attempt.guardVersion, attempt.guardGroup
	}
	mutations := make([]object.Mutation, len(written))
	for index, state := range written {
		mutations[index] = object.Mutation{Key: state.key, Descriptor: state.getDescriptor()}
	}
	encodeMoves(&attempt.moves, written)
	return mutations, nil
}

func sortDistinct(keys []string) []string {
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (p *planner) applyWrites(ctx context.Context, writes []write) error {
	if err := p.loadOperands(ctx, writes); err != nil {
		return err
	}
	p.reads.keys = slices.Grow(p.reads.keys, 2*len(writes))
	for _, w := range writes {
		var err error
		switch {
		case w.isRecursive:
			err = p.applyRecursiveWrite(ctx, w)
		case w.version != 0 && w.kind == writeDelete:
		case w.version != 0:
			err = p.transferKeys(w, []keyState{{key: w.key, value: value{descriptor: w.source}}}, []string{w.destination})
		case w.kind >= writeMove:
			source := keyState{key: w.key, value: p.readKey(w.key)}
			err = p.transferKeys(w, []keyState{source}, []string{w.destination})
		default:
			p.writeKey(w.key, value{body: w.body})
		}
		if err != nil {
			return err
		}
		if p.writeCount > keyspace.MaxWriteCount {
			return newWriteLimitError()
		}
	}
	if err := p.planVersioningRules(ctx, writes); err != nil {
		return err
	}
	return versionPlan{p}.planErasures(ctx, writes)
}

// loadOperands loads the sources and destinations of the transfers that are not recursive. Unless a
// source needs another node anyway, destinations on other nodes are left to a check that overlaps the
// bundle write.
func (p *planner) loadOperands(ctx context.Context, writes []write) error {
	isRemote := func(key string) bool { return p.shards.router.GetLocalVersion(key) == 0 }
	needsRoundTrip := len(writes) > maxSmallWriteCount ||
		slices.ContainsFunc(writes, func(w write) bool { return w.isSingleTransfer() && w.source == nil && isRemote(w.key) })
	operands := make([]string, 0, 2*len(writes))
	for _, w := range writes {
		if !w.isSingleTransfer() {
			continue
		}
		if w.source == nil {
			operands = append(operands, w.key)
		} else if w.version == 0 {
			state := p.findState(w.key)
			state.descriptor, state.isLoaded = w.source, true
		}
		if !w.isOverwrite && (needsRoundTrip || !isRemote(w.destination)) {
			operands = append(operands, w.destination)
		}
	}
	return p.loadKeys(ctx, operands)
}

// checkAbsence returns AlreadyExists for the first of keys that exists at snapshot.
func checkAbsence(ctx context.Context, shards shardReader, snapshot keyspace.Version, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	memory := memoryMeter{ctx: ctx}
	entries, err := shards.getEntries(ctx, snapshot, keys, memory.chargeAllocatedBytes)
	if index := slices.IndexFunc(entries, object.Entry.Exists); index >= 0 {
		return newOccupiedError(keys[index], snapshot)
	}
	return err
}

func newOccupiedError(destination string, snapshot keyspace.Version) error {
	return errcode.New(errcode.AlreadyExists, "destination key %q exists at version %d", destination, snapshot)
}

// loadKeys fetches keys from the snapshot, so that readKey can answer for them.
func (p *planner) loadKeys(ctx context.Context, keys []string) error {
	for group := range slices.Chunk(keys, maxReadOperations) {
		entries, err := p.shards.getEntries(ctx, p.snapshot, group, p.chargeOperand)
		if err != nil {
			return err
		}
		for index, entry := range entries {
			if state := p.findState(group[index]); !state.isWritten {
				state.descriptor, state.isLoaded = entry.Descriptor, true
			}
		}
	}
	return nil
}

// findState returns the state of key, which it adds if necessary. The next call may move it.
func (p *planner) findState(key string) *keyState {
	index, isKnown := p.findIndex(key)
	if !isKnown {
		index = len(p.states)
		processor.YieldPeriodically(index, 2*maxSmallWriteCount+1)
		p.states = append(p.states, keyState{key: key})
		if p.indexByKey == nil && index == typicalKeyCount {
			p.indexByKey = make(map[string]int, cap(p.states))
		}
		for next := len(p.indexByKey); p.indexByKey != nil && next <= index; next++ {
			p.indexByKey[p.states[next].key] = next
		}
	}
	return &p.states[index]
}

// reserveStates allocates for addedCount keys at once if they outnumber the present ones.
func (p *planner) reserveStates(addedCount int) {
	if addedCount > len(p.states) {
		p.states = slices.Grow(p.states, addedCount)
	}
}

// findIndex returns the index of key in states, and does not retain key.
func (p *planner) findIndex(key string) (index int, isKnown bool) {
	if p.indexByKey != nil {
		index, isKnown = p.indexByKey[key]
		return index, isKnown
	}
	for index := range p.states {
		if p.states[index].key == key {
			return index, true
		}
	}
	return 0, false
}

// readKey returns the value of a key, and takes one that is neither loaded nor written to be absent.
func (p *planner) readKey(key string) value {
	state := p.findState(key)
	if !state.isWritten {
		p.reads.keys = append(p.reads.keys, key)
		if !state.isLoaded {
			p.uncheckedKeys = append(p.uncheckedKeys, key)
		}
	}
	return state.value
}

func (p *planner) writeKey(key string, newValue value) {
	state := p.findState(key)
	if !state.isWritten {
		p.writeCount++
	}
	state.value, state.isWritten = newValue, true
}

// scanPrefix returns the keys that exist under prefix, with their values unless isDelete.
func (p *planner) scanPrefix(ctx context.Context, prefix string, isDelete bool) ([]keyState, error) {
	prefixRange := keyspace.NewPrefixRange(prefix)
	p.reads.ranges = append(p.reads.ranges, prefixRange)
	var found []keyState
	for _, state := range p.states {
		if state.isWritten && state.exists() && prefixRange.Contains(state.key) {
			found, p.operandBytes = append(found, state), p.operandBytes+len(state.key)
		}
	}
	err := visitPages(ctx, p.shards, p.snapshot, shard.ListOptions{Range: prefixRange, Prefix: prefix}, func(page shard.Page) error {
		for _, entry := range page.Entries {
			if isDelete {
				// The key shares its memory with the descriptors of the page.
				entry = object.Entry{Key: strings.Clone(entry.Key)}
			}
			if index, isKnown := p.findIndex(entry.Key); !isKnown || !p.states[index].isWritten {
				found = append(found, keyState{key: entry.Key, value: value{descriptor: entry.Descriptor}})
			}
			if err := p.chargeOperand(len(entry.Key) + len(entry.Descriptor)); err != nil {
				return err
			}
		}
		if len(found) > keyspace.MaxWriteCount {
			return newWriteLimitError()
		}
		return p.chargeBytes(len(page.Entries) * plannedKeyBytes)
	})
	return found, cmp.Or(err, p.chargeOperand(0))
}

func (p *planner) applyRecursiveWrite(ctx context.Context, w write) error {
	sources, err := p.scanPrefix(ctx, w.key, w.kind == writeDelete)
	if err != nil {
		return err
	}
	if w.kind == writeDelete {
		p.reserveStates(len(sources))
		for _, source := range sources {
			p.writeKey(source.key, value{})
		}
		return nil
	}
	if len(sources) == 0 {
		return errcode.New(errcode.NotFound, "no key starts with %q at version %d", w.key, p.snapshot)
	}
	destinations := make([]string, len(sources))
	for index, source := range sources {
		if destinations[index], err = p.internKey(w.getDestination(source.key)); err != nil {
			return err
		}
	}
	if w.kind == writeMove {
		p.reserveStates(2 * len(sources))
	} else {
		p.reserveStates(len(sources))
	}
	if !w.isOverwrite {
		if err := p.loadKeys(ctx, destinations); err != nil {
			return err
		}
	}
	return p.transferKeys(w, sources, destinations)
}

// internKey validates a derived key. It returns the plan's copy of it, or else reserves memory for key.
func (p *planner) internKey(key string) (string, error) {
	if index, isKnown := p.findIndex(key); isKnown {
		return p.states[index].key, nil
	}
	if err := keyspace.ValidateKey(key); err != nil {
		return "", err
	}
	return key, p.chargeBytes(len(key) + plannedKeyBytes)
}

func (w *write) getDestination(source string) string { return w.destination + source[len(w.key):] }

// transferKeys removes the sources of a move before it writes any destination, so that a prefix
// can move into or out of itself.
func (p *planner) transferKeys(w write, sources []keyState, destinations []string) error {
	for index, source := range sources {
		if !source.exists() {
			return errcode.New(errcode.NotFound, "source key %q does not exist at version %d", source.key, p.snapshot)
		}
		if isInPlace := destinations[index] == source.key && w.version == 0; w.kind != writeMove && !isInPlace {
			sources[index].movedFrom = ""
			continue
		}
		if !p.findState(source.key).isWritten {
			sources[index].movedFrom = source.key
		}
		if w.kind == writeMove {
			p.writeKey(source.key, value{})
		}
	}
	for index, source := range sources {
		destination := destinations[index]
		if !w.isOverwrite && p.readKey(destination).exists() {
			return newOccupiedError(destination, p.snapshot)
		}
		if w.attributes != nil {
			var err error
			if source.value, err = replaceAttributes(source.value, w.attributes); err == nil {
				err = p.chargeOperand(len(source.descriptor))
			}
			if err != nil {
				return err
			}
		}
		source.movedFrom = sources[index].movedFrom
		p.writeKey(destination, source.value)
	}
	return nil
}

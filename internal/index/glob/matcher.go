package glob

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxStateBytes bounds the memory of one DFA. Keys that need further states are matched by
// Pattern.Match.
const maxStateBytes = 1 << 20

// stateOffset is the offset of a DFA state's row in Matcher.transitions, or one of the constants.
type stateOffset int32

const (
	// unknownState marks a transition that has not been computed, or that exceeds maxStateBytes.
	unknownState stateOffset = -1
	// deadState has no path to a match.
	deadState stateOffset = -2
)

// Matcher matches many keys against one Pattern, and processes each directory once. One goroutine
// may use it at a time.
type Matcher struct {
	pattern    *Pattern
	nameSuffix string
	// classStarts holds the first code point of each interval that the pattern does not subdivide.
	classStarts  []rune
	asciiClasses [utf8.RuneSelf]uint8
	// transitions has one row per state and one column per class.
	transitions []stateOffset
	// instructionSets, isAccepting and nameStates are indexed by row.
	instructionSets [][]uint32
	isAccepting     []bool
	// nameStates caches getNameState.
	nameStates   []stateOffset
	statesBySet  map[string]stateOffset
	stateBytes   int
	initialState stateOffset

	directory []byte
	// directoryState is the state in which each name starts.
	directoryState stateOffset
	// matchesDirectory is the result for every name with nameSuffix, if the pattern constrains no more of it.
	matchesDirectory bool
}

// NewMatcher returns a Matcher whose directory is empty.
func (p *Pattern) NewMatcher() *Matcher {
	m := &Matcher{
		pattern: p, nameSuffix: p.suffix[strings.LastIndexByte(p.suffix, '/')+1:],
		classStarts: []rune{0, '\n', '\n' + 1}, statesBySet: map[string]stateOffset{},
	}
	for _, instruction := range p.program.Inst {
		if len(instruction.Rune) == 1 {
			m.addLiteralClasses(instruction)
			continue
		}
		for index, bound := range instruction.Rune {
			m.classStarts = append(m.classStarts, bound+rune(index%2))
		}
	}
	slices.Sort(m.classStarts)
	m.classStarts = slices.Compact(m.classStarts)
	for character := range m.asciiClasses {
		m.asciiClasses[character] = uint8(m.findClass(rune(character)))
	}
	m.initialState = m.internState([]uint32{uint32(p.program.Start)})
	m.SetDirectory(nil)
	return m
}

// addLiteralClasses accounts for package syntax turning a class such as [Aa] into a case-folded literal.
func (m *Matcher) addLiteralClasses(instruction syntax.Inst) {
	first := instruction.Rune[0]
	m.classStarts = append(m.classStarts, first, first+1)
	if syntax.Flags(instruction.Arg)&syntax.FoldCase != 0 {
		for folded := unicode.SimpleFold(first); folded != first; folded = unicode.SimpleFold(folded) {
			m.classStarts = append(m.classStarts, folded, folded+1)
		}
	}
}

// SetDirectory sets the part of the following keys through their last "/", and retains it. It
// returns false if no key in that directory can match.
func (m *Matcher) SetDirectory(directory []byte) bool {
	m.directory, m.directoryState = directory, m.getNameState(m.advanceState(m.initialState, directory))
	if m.pattern.isNameUnconstrained {
		m.matchesDirectory = m.runName([]byte(m.nameSuffix))
		return m.matchesDirectory
	}
	return m.directoryState != deadState
}

// getNameState returns state without the instructions that need a further "/". After "**/" they would
// keep the DFA alive to the end of every name.
func (m *Matcher) getNameState(state stateOffset) stateOffset {
	if state < 0 {
		return state
	}
	row := int(state) / len(m.classStarts)
	if m.nameStates[row] == unknownState && m.stateBytes < maxStateBytes {
		nameState := m.internState(slices.DeleteFunc(slices.Clone(m.instructionSets[row]), func(index uint32) bool { return !m.pattern.canEndInName[index] }))
		m.nameStates[row] = nameState
	}
	if m.nameStates[row] == unknownState {
		return state
	}
	return m.nameStates[row]
}

// MatchName reports whether the directory followed by name, which has no "/", matches.
func (m *Matcher) MatchName(name []byte) bool {
	if start := len(name) - len(m.nameSuffix); start < 0 || string(name[start:]) != m.nameSuffix {
		return false
	}
	if m.pattern.isNameUnconstrained {
		return m.matchesDirectory
	}
	return m.runName(name)
}

func (m *Matcher) runName(name []byte) bool {
	switch state := m.advanceState(m.directoryState, name); state {
	case deadState:
		return false
	case unknownState:
		return m.pattern.Match(string(m.directory) + string(name))
	default:
		return m.isAccepting[int(state)/len(m.classStarts)]
	}
}

func (m *Matcher) findClass(character rune) int {
	successor, _ := slices.BinarySearch(m.classStarts, character+1)
	return successor - 1
}

func (m *Matcher) advanceState(state stateOffset, text []byte) stateOffset {
	for offset := 0; offset < len(text) && state >= 0; {
		var class int
		if text[offset] < utf8.RuneSelf {
			class = int(m.asciiClasses[text[offset]])
			offset++
		} else {
			character, length := utf8.DecodeRune(text[offset:])
			class = m.findClass(character)
			offset += length
		}
		next := m.transitions[int(state)+class]
		if next == unknownState && m.stateBytes < maxStateBytes {
			next = m.computeTransition(state, class)
		}
		state = next
	}
	return state
}

func (m *Matcher) computeTransition(state stateOffset, class int) stateOffset {
	var targets []uint32
	for _, index := range m.instructionSets[int(state)/len(m.classStarts)] {
		if instruction := &m.pattern.program.Inst[index]; instruction.Op != syntax.InstMatch && instruction.MatchRune(m.classStarts[class]) {
			targets = append(targets, instruction.Out)
		}
	}
	next := m.internState(targets)
	m.transitions[int(state)+class] = next
	return next
}

// internState returns the state for the epsilon closure of the pending instructions.
func (m *Matcher) internState(pending []uint32) stateOffset {
	instructions := m.pattern.program.Inst
	isVisited := make([]bool, len(instructions))
	var closure []uint32
	isAccepting := false
	for len(pending) > 0 {
		index := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if isVisited[index] {
			continue
		}
		isVisited[index] = true
		switch instruction := &instructions[index]; instruction.Op {
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, instruction.Out, instruction.Arg)
		case syntax.InstNop:
			pending = append(pending, instruction.Out)
		case syntax.InstFail:
		default:
			closure = append(closure, index)
			isAccepting = isAccepting || instruction.Op == syntax.InstMatch
		}
	}
	if len(closure) == 0 {
		return deadState
	}
	slices.Sort(closure)
	var setKey []byte
	for _, index := range closure {
		setKey = binary.AppendUvarint(setKey, uint64(index))
	}
	state, exists := m.statesBySet[string(setKey)]
	if !exists {
		state = stateOffset(len(m.transitions))
		m.statesBySet[string(setKey)] = state
		m.instructionSets = append(m.instructionSets, closure)
		m.isAccepting, m.nameStates = append(m.isAccepting, isAccepting), append(m.nameStates, unknownState)
		m.transitions = append(m.transitions, slices.Repeat([]stateOffset{unknownState}, len(m.classStarts))...)
		m.stateBytes += 4*(len(m.classStarts)+len(closure)) + len(setKey)
	}
	return state
}

package glob

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Limits of a pattern.
const (
	MaxPatternBytes = 4096
	MaxBraceDepth   = 16
)

// Pattern is a compiled glob. It is safe for concurrent use.
type Pattern struct {
	// prefix and suffix are the literal text at the two ends of every match.
	prefix, suffix string
	namePrefix     string
	isExact        bool
	// isNameUnconstrained is set if a name only has to end with suffix, as in "**/*.pdf".
	isNameUnconstrained bool
	requirements        []Requirement
	program             *syntax.Prog
	// canEndInName is set for the instructions of program from which a match needs no "/".
	canEndInName []bool
	getRegexp    func() *regexp.Regexp
}

// Requirement lists literals without "/", at least one of which occurs in every matching key.
type Requirement [][]byte

// Compile parses text. The error has the code InvalidArgument or TooLarge.
func Compile(text string) (*Pattern, error) {
	switch {
	case text == "":
		return nil, errcode.New(errcode.InvalidArgument, "path pattern is empty")
	case len(text) > MaxPatternBytes:
		return nil, errcode.New(errcode.TooLarge, "path pattern has %d bytes; the limit is %d", len(text), MaxPatternBytes)
	case !utf8.ValidString(text):
		return nil, errcode.New(errcode.InvalidArgument, "path pattern %.80q is not valid UTF-8", text)
	}
	parsed, err := parsePattern(text)
	if err != nil {
		return nil, err
	}
	expression := "(?s:" + parsed.expression + ")"
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("translate path pattern %.80q: %w", text, err)
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return nil, fmt.Errorf("compile path pattern %.80q: %w", text, err)
	}
	pattern := &Pattern{
		prefix: parsed.literals[0], suffix: parsed.literals[len(parsed.literals)-1], isExact: len(parsed.literals) == 1,
		namePrefix: parsed.namePrefix, requirements: parsed.braceRequirements, program: program, canEndInName: findNameInstructions(program),
		getRegexp: sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("^" + expression + "$") }),
	}
	pattern.isNameUnconstrained = parsed.endsWithSegmentStar && !strings.Contains(pattern.suffix, "/")
	for _, fragment := range splitLiterals(parsed.literals[1:]) {
		pattern.requirements = append(pattern.requirements, Requirement{fragment})
	}
	return pattern, nil
}

// findNameInstructions searches backward from the match instruction, and stops at each literal "/".
func findNameInstructions(program *syntax.Prog) []bool {
	predecessors := make([][]uint32, len(program.Inst))
	var pending []uint32
	for index, instruction := range program.Inst {
		switch {
		case instruction.Op == syntax.InstMatch:
			pending = append(pending, uint32(index))
		case instruction.Op == syntax.InstAlt || instruction.Op == syntax.InstAltMatch:
			predecessors[instruction.Arg] = append(predecessors[instruction.Arg], uint32(index))
			fallthrough
		case instruction.Op != syntax.InstRune1 || instruction.Rune[0] != keyspace.Delimiter:
			predecessors[instruction.Out] = append(predecessors[instruction.Out], uint32(index))
		}
	}
	isReached := make([]bool, len(program.Inst))
	for len(pending) > 0 {
		index := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !isReached[index] {
			isReached[index], pending = true, append(pending, predecessors[index]...)
		}
	}
	return isReached
}

// Match reports whether the whole of key matches.
func (p *Pattern) Match(key string) bool { return p.getRegexp().MatchString(key) }

// GetRange returns a range that contains every matching key.
func (p *Pattern) GetRange() keyspace.Range {
	if p.isExact {
		return keyspace.Range{Start: p.prefix, End: keyspace.GetSuccessor(p.prefix)}
	}
	return keyspace.NewPrefixRange(p.prefix)
}

// GetNamePrefix returns text, possibly empty, that follows the last "/" of every matching key, or starts a key without one.
func (p *Pattern) GetNamePrefix() string { return p.namePrefix }

// GetRequirements returns conditions that every matching key satisfies. They omit the literal
// prefix, which GetRange accounts for.
func (p *Pattern) GetRequirements() []Requirement { return p.requirements }

package indextest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
)

func TestBadQueriesAreRefused(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(f *fixture) {
		// The number of terms with a prefix is no reason for a refusal.
		var text strings.Builder
		for number := range 120_000 {
			fmt.Fprintf(&text, "w%d ", number)
		}
		f.load.StopWorkers()
		version := f.commitWrites(chaos.NewTextPut("a-terms", text.String(), text.String()))
		f.requireTotal(newWordSearch("w119999"), version, 1)
		if result, err := f.admin.Search(f.Context(), quire.MatchText("w*"), quire.InScope("a-terms"), quire.WithMinVersion(version)); err != nil || result.Total != 1 {
			f.Errorf("prefix of 120,000 terms: got result %+v and error %v, expected 1 hit", result, err)
		}
		page, err := f.admin.Search(f.Context(), quire.MatchPrefix(""), quire.WithPageSize(1))
		f.requireNoError(err)
		token := page.NextPageToken

		for _, test := range []struct {
			name     string
			query    quire.Query
			option   quire.SearchOption
			expected error
		}{
			{"no query", quire.Query{}, nil, quire.ErrInvalidArgument},
			{"empty text", quire.MatchText(" "), nil, quire.ErrInvalidArgument},
			{"open parenthesis", quire.MatchText("(budget"), nil, quire.ErrInvalidArgument},
			{"open quote", quire.MatchText(`"budget`), nil, quire.ErrInvalidArgument},
			{"missing operand", quire.MatchText("budget OR"), nil, quire.ErrInvalidArgument},
			{"bare wildcard", quire.MatchText("*"), nil, quire.ErrInvalidArgument},
			{"text is not UTF-8", quire.MatchText("a\xff"), nil, quire.ErrInvalidArgument},
			{"long text", quire.MatchText(strings.Repeat("a", 1<<20)), nil, quire.ErrTooLarge},
			{"many words", quire.MatchText(strings.Repeat("a OR ", 500) + "a"), nil, quire.ErrTooLarge},
			{"deep nesting", quire.MatchText(strings.Repeat("(", 1000) + "a" + strings.Repeat(")", 1000)), nil, quire.ErrTooLarge},
			{"long word prefix", quire.MatchText(strings.Repeat("w", 129) + "*"), nil, quire.ErrTooLarge},
			{"empty glob", quire.MatchPath(""), nil, quire.ErrInvalidArgument},
			{"open class", quire.MatchPath("a[b"), nil, quire.ErrInvalidArgument},
			{"open brace", quire.MatchPath("{a,b"), nil, quire.ErrInvalidArgument},
			{"final backslash", quire.MatchPath(`a\`), nil, quire.ErrInvalidArgument},
			{"long glob", quire.MatchPath(strings.Repeat("*a", 1<<19)), nil, quire.ErrTooLarge},
			{"long prefix", quire.MatchPrefix(strings.Repeat("a", 2000)), nil, quire.ErrInvalidArgument},
			{"scope is not UTF-8", quire.MatchText("a"), quire.InScope("\xff"), quire.ErrInvalidArgument},
			{"future version", quire.MatchPrefix(""), quire.WithMinVersion(version + 1000), quire.ErrInvalidArgument},
			{"large page", quire.MatchPrefix(""), quire.WithPageSize(quire.MaxPageSize + 1), quire.ErrInvalidArgument},
			{"truncated token", quire.MatchPrefix(""), quire.WithPageToken(token[:len(token)-1]), quire.ErrInvalidArgument},
			{"token of another query", quire.MatchPrefix("a"), quire.WithPageToken(token), quire.ErrInvalidArgument},
		} {
			options := []quire.SearchOption{quire.WithMinVersion(version)}
			if test.option != nil {
				options = append(options, test.option)
			}
			start := time.Now()
			if _, err := f.admin.Search(f.Context(), test.query, options...); !errors.Is(err, test.expected) || len(err.Error()) > 500 {
				f.Errorf("%s: got error %.600v, expected a short one with code %v", test.name, err, test.expected)
			}
			// Simulated time counts only waits and retries.
			if elapsed := time.Since(start); elapsed > 100*time.Millisecond {
				f.Errorf("%s: the refusal took %v", test.name, elapsed)
			}
		}

		// A backtracking matcher would need exponential time for this glob.
		version = f.commitWrites(chaos.NewPut(strings.Repeat("a", 1000), nil))
		f.requireTotal(newPathSearch(strings.Repeat("*a", 30)+"*b"), version, 0)
	})
}

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

const (
	defaultHitLimit = 100
	// snippetPageSize is the number of hits of a page that get a snippet.
	snippetPageSize = 100
)

// searchFlags holds the flags of one search command.
type searchFlags struct {
	filterFlags
	minVersion   versionFlag
	maxWait      time.Duration
	limit        int
	isAll        bool
	scope        string
	withSnippets bool
}

func (inv *invocation) newSearchCommand() *cobra.Command {
	return inv.newParentCommand("search", "Find objects by path, prefix or text, at a stated version",
		inv.newQueryCommand("path", "GLOB", quire.MatchPath, "Find the keys that match a glob",
			`GLOB matches the whole key. "*" and "?" match within one path segment, and "**" matches any
number of segments: 'acme/**/budget*.xlsx'. The columns are size, version and key.`),
		inv.newQueryCommand("prefix", "PREFIX", quire.MatchPrefix, "Find and count the keys that start with a prefix",
			"The columns are size, version and key."),
		inv.newQueryCommand("text", "QUERY", quire.MatchText, "Find the objects whose text or name matches a query, best first",
			`QUERY consists of words, "phrases", prefixes*, -exclusions, AND, OR, NOT and parentheses:
'"annual budget" (draft OR final) NOT 202*'. Each hit has its score, its key and a snippet.`))
}

// newParentCommand returns a command that only has subcommands.
func (inv *invocation) newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return newUsageError("missing subcommand") },
	}
	command.Flags().AddFlagSet(inv.clientFlagSet)
	command.AddCommand(children...)
	return command
}

func (inv *invocation) newQueryCommand(kind, argument string, newQuery func(string) quire.Query, summary, details string) *cobra.Command {
	var search searchFlags
	command := &cobra.Command{
		Use: kind + " " + argument, Short: summary, Args: expectArguments(argument),
		Long: summary + ".\n\n" + details + "\n\nThe answer equals a scan of the store at the version that it states, which may lag.\n" +
			"Pass the version of a commit as --min-version to include it.",
		PreRunE: func(*cobra.Command, []string) (err error) {
			if search.limit < 0 || search.maxWait < 0 {
				return newUsageError("--limit (%d) and --max-wait (%v) must not be negative", search.limit, search.maxWait)
			}
			search.filter.Metadata, err = parseMetadataFlags(search.metadata)
			return err
		},
	}
	flags := acceptEmptyArgument(command, argument).Flags()
	search.registerFlags(flags)
	flags.Var(&search.minVersion, "min-version", "wait until the indexes cover version `V`")
	flags.DurationVar(&search.maxWait, "max-wait", 0, "wait at most `DURATION` for the indexes (default 5s, and unlimited with --min-version)")
	flags.IntVar(&search.limit, "limit", defaultHitLimit, "print at most `N` hits; with --all, the size of a page")
	flags.BoolVar(&search.isAll, "all", false, "print every hit")
	if kind != "prefix" {
		flags.StringVar(&search.scope, "prefix", "", "search only the keys that start with `P`")
		acceptEmptyFlag(flags.Lookup("prefix"))
	}
	if kind == "text" {
		flags.BoolVar(&search.withSnippets, "snippets", true, "show the text around a match (with --json, only if this flag is given)")
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		search.withSnippets = search.withSnippets && (!inv.isJSON || flags.Changed("snippets"))
		pages := search.limitPages(client.SearchPages(ctx, newQuery(args[0]), search.buildOptions(flags.Changed("limit"))...))
		output := bufio.NewWriterSize(inv.stdout, listingBufferBytes)
		if inv.isJSON {
			return errors.Join(inv.writeSearchJSON(output, pages), output.Flush())
		}
		return inv.writeSearchText(output, pages, kind == "text", search.sortOption != nil)
	})
	return command
}

func (f *searchFlags) buildOptions(hasLimit bool) []quire.SearchOption {
	pageSize := quire.MaxPageSize
	if hasLimit || !f.isAll {
		pageSize = min(max(f.limit, 1), pageSize)
	}
	options := []quire.SearchOption{quire.InScope(f.scope), quire.WithMinVersion(quire.Version(f.minVersion)), quire.WithMaxWait(f.maxWait)}
	if f.withSnippets {
		options, pageSize = append(options, quire.WithSnippets()), min(pageSize, snippetPageSize)
	}
	if f.sortOption != nil {
		options = append(options, f.sortOption)
	}
	return append(options, quire.WithPageSize(pageSize), quire.WithFilter(f.filter))
}

// limitPages ends pages after --limit hits, unless --all is given.
func (f *searchFlags) limitPages(pages iter.Seq2[*quire.SearchResult, error]) iter.Seq2[*quire.SearchResult, error] {
	return func(yield func(*quire.SearchResult, error) bool) {
		remainingCount := f.limit
		if f.isAll {
			remainingCount = math.MaxInt
		}
		for page, err := range pages {
			if err == nil {
				page.Hits = page.Hits[:min(len(page.Hits), remainingCount)]
				remainingCount -= len(page.Hits)
			}
			if !yield(page, err) || remainingCount == 0 {
				return
			}
		}
	}
}

// writeSearchJSON streams one object. An `error` field marks an answer whose later page failed.
func (inv *invocation) writeSearchJSON(output *bufio.Writer, pages iter.Seq2[*quire.SearchResult, error]) error {
	object := listingJSONWriter{output: output}
	for page, err := range pages {
		if err != nil && !object.isOpen {
			return err
		} else if err != nil {
			return errors.Join(err, object.finish(err))
		}
		if !object.isOpen {
			fmt.Fprintf(output, `{"version":%d,"total":%d,"total_bytes":%d,`, page.Version, page.Total, page.TotalBytes)
			if page.Unindexed > 0 {
				fmt.Fprintf(output, `"unindexed":%d,"unindexed_by_reason":{%s},`, page.Unindexed, formatUnindexedCounts(page, "%q:%d", ","))
			}
			fmt.Fprint(output, `"hits":[`)
			object.isOpen, inv.hasUsedStdout = true, true
		}
		for _, hit := range page.Hits {
			if err := object.writeElement(hit); err != nil {
				return err
			}
		}
	}
	return object.finish(nil)
}

// writeSearchText writes the hits to output, and the totals to standard error.
func (inv *invocation) writeSearchText(output *bufio.Writer, pages iter.Seq2[*quire.SearchResult, error], isText, showsTime bool) error {
	var lastPage *quire.SearchResult
	var hitCount int64
	for page, err := range pages {
		if err != nil {
			return err
		}
		for _, hit := range page.Hits {
			if showsTime {
				fmt.Fprint(output, hit.WriteTime.Format(time.RFC3339), " ")
			}
			writeHit(output, hit, isText)
		}
		if err := output.Flush(); err != nil {
			return err
		}
		lastPage, hitCount = page, hitCount+int64(len(page.Hits))
	}
	summary := fmt.Sprintf("%s (%s) at version %d", formatCount(lastPage.Total, "object"), formatBytes(lastPage.TotalBytes), lastPage.Version)
	if hitCount < lastPage.Total {
		summary += fmt.Sprintf("; %d shown, and --all shows the rest", hitCount)
	}
	if lastPage.Unindexed > 0 {
		extent := "by name only"
		if lastPage.UnindexedByReason[quire.TextPartial] > 0 {
			extent = "in part or " + extent
		}
		summary += fmt.Sprintf("\n%s in scope searched %s (%s)", formatCount(lastPage.Unindexed, "object"), extent, formatUnindexedCounts(lastPage, "%s: %d", ", "))
	}
	_, err := fmt.Fprintln(inv.stderr, summary)
	return err
}

// formatUnindexedCounts applies format to each reason and its count.
func formatUnindexedCounts(page *quire.SearchResult, format, separator string) string {
	var counts []string
	for _, reason := range slices.Sorted(maps.Keys(page.UnindexedByReason)) {
		counts = append(counts, fmt.Sprintf(format, reason, page.UnindexedByReason[reason]))
	}
	return strings.Join(counts, separator)
}

func writeHit(output io.Writer, hit quire.SearchHit, isText bool) {
	if !isText {
		fmt.Fprintf(output, "%12d %10d  %s\n", hit.Size, hit.Version, escapeText(hit.Key))
		return
	}
	fmt.Fprintf(output, "%7.3f  %s\n", hit.Score, escapeText(hit.Key))
	if hit.Snippet != "" {
		fmt.Fprintf(output, "%9s%s\n", "", formatSnippet(hit))
	}
}

// formatSnippet returns the snippet on one line, with each highlight in square brackets.
func formatSnippet(hit quire.SearchHit) string {
	var text strings.Builder
	offset := 0
	for _, highlight := range hit.Highlights {
		if highlight.Start < offset || highlight.End < highlight.Start || highlight.End > len(hit.Snippet) {
			continue
		}
		text.WriteString(hit.Snippet[offset:highlight.Start] + "[" + hit.Snippet[highlight.Start:highlight.End] + "]")
		offset = highlight.End
	}
	text.WriteString(hit.Snippet[offset:])
	return escapeMessage(strings.Join(strings.Fields(text.String()), " "))
}

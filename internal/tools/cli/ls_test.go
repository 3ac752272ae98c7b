package cli

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// printFakeListing prints items as JSON. The scan ends with scanErr if that is set.
func printFakeListing(t *testing.T, items []quire.ListItem, scanErr error) commandResult {
	var stdout, stderr bytes.Buffer
	inv := &invocation{stdout: &stdout, stderr: &stderr}
	root := inv.newRootCommand()
	inv.isJSON = true
	err := inv.printListing(7, func(start string) iter.Seq2[quire.ListItem, error] {
		return func(yield func(quire.ListItem, error) bool) {
			for _, item := range items {
				if item.Key >= start && !yield(item, nil) {
					return
				}
			}
			if scanErr != nil {
				yield(quire.ListItem{}, scanErr)
			}
		}
	})
	result := commandResult{t: t}
	if err != nil {
		result.exitCode = inv.reportFailure(root, err)
	}
	result.stdout, result.stderr = stdout.String(), stderr.String()
	return result
}

func TestListJSONHasEveryPrefixBeyondTheBuffer(t *testing.T) {
	t.Parallel()
	var items []quire.ListItem
	var expectedPrefixes []string
	for index := range 2*maxBufferedPrefixes + 1 {
		key := fmt.Sprintf("%06d", index)
		items = append(items, quire.ListItem{ObjectInfo: quire.ObjectInfo{Key: key}}, quire.ListItem{ObjectInfo: quire.ObjectInfo{Key: key + "/"}, IsPrefix: true})
		expectedPrefixes = append(expectedPrefixes, key+"/")
	}
	output := printFakeListing(t, items, nil).requireExitCode(0).decodeJSON()
	requireEqual(t, "version", output.Version, 7)
	requireEqual(t, "entry count", len(output.Entries), len(expectedPrefixes))
	requireEqual(t, "prefixes match", slices.Equal(output.Prefixes, expectedPrefixes), true)
}

func TestListJSONStaysOneObjectAfterAFailure(t *testing.T) {
	t.Parallel()
	scanErr := errcode.New(errcode.Unavailable, "no replica answered")
	printFakeListing(t, nil, scanErr).requireError(4, "unavailable", "no replica answered")
	printFakeListing(t, []quire.ListItem{{ObjectInfo: quire.ObjectInfo{Key: "a"}}}, scanErr).requireError(4, "unavailable", "no replica answered")
}

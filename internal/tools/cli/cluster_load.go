package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-docs/quire"
)

const (
	maxPrintedLoadCount = 5
	// longTurnWaitMs is the mean wait for a turn from which a folder gets a notice.
	longTurnWaitMs = 100
)

func formatLoadPrefix(load quire.PrefixLoad) string {
	if load.IsHidden {
		return "(hidden)"
	}
	return cmp.Or(escapeText(load.Prefix), "(root)")
}

// printTurnWaitNotices prints nothing while a node is slow, since that delays the turns of any folder.
func printTurnWaitNotices(table io.Writer, nodes []quire.NodeStatus, folders []quire.PrefixLoad) {
	if slices.ContainsFunc(nodes, func(node quire.NodeStatus) bool { return node.SlowReason != "" }) {
		return
	}
	for _, folder := range folders {
		meanQueueLength := max(folder.CommitsPerSecond, folder.ReadsPerSecond) * folder.MeanTurnWaitMs / 1000
		if folder.MeanTurnWaitMs >= longTurnWaitMs && meanQueueLength >= 1 {
			fmt.Fprintf(table, "Notice:\ttransactions on %s run one at a time and wait %.0f ms; shorten them, or spread the keys over more folders\n",
				formatLoadPrefix(folder), folder.MeanTurnWaitMs)
		}
	}
}

func printPrefixLoads(table io.Writer, heading string, loads []quire.PrefixLoad) {
	if len(loads) > 0 {
		fmt.Fprintf(table, "\n%s\tCOMMITS/S\tREADS/S\tFAILURES/S\tLATENCY-MS\tTURN-WAIT-MS\n", heading)
	}
	for _, load := range loads[:min(len(loads), maxPrintedLoadCount)] {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n",
			formatLoadPrefix(load), load.CommitsPerSecond, load.ReadsPerSecond, load.FailuresPerSecond, load.MeanLatencyMs, load.MeanTurnWaitMs)
	}
}

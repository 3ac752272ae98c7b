package api_test

import (
	_ "embed"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/palisade-docs/quire/proto/quire/v1"
)

// previousFields has a line for each message in the requests of release 0.6.0: its name, and the numbers of its fields.
//
//go:embed testdata/request-fields-0.6.0.txt
var previousFields string

// A node of the previous release refuses a request with a field that it does not know.
func TestEveryNewRequestFieldHasACompatibilityDecision(t *testing.T) {
	// Each value says why no such node gets the field, or which upgrade step covers its refusal.
	decisions := map[protoreflect.FullName]string{
		"quire.v1.ConfigureClusterRequest.coding_delay_ms": "only --coding-delay and --no-coding set it, which need the finalization",
		"quire.v1.EndTurnRequest.name":                     "the client ignores the refusal, and the turn ends by its timeout",
		"quire.v1.EndTurnRequest.turn_id":                  "the client ignores the refusal, and the turn ends by its timeout",
		"quire.v1.ExportHistoryRequest.read_ticket":        "no node issues a ticket before the finalization",
		"quire.v1.ReadBodyRequest.read_ticket":             "no node issues a ticket before the finalization",
		"quire.v1.ReadRequest.read_ticket":                 "no node issues a ticket before the finalization",
		"quire.v1.ReadRequest.direct_min_version":          "no node sets allows_direct_reads before the finalization",
		"quire.v1.ResolveVersionsRequest.turns":            "no node sets allows_direct_reads before the finalization",
		"quire.v1.ReadDependency.witness":                  "the Go client sends it only after a read ticket, which no node issues before the finalization",
		"quire.v1.WatchRequest.read_ticket":                "no node issues a ticket before the finalization",
	}
	if actual, expected := listNewRequestFields(), slices.Sorted(maps.Keys(decisions)); !slices.Equal(actual, expected) {
		t.Errorf("release 0.6.0 lacks the fields %v, and this test has decisions for %v; keep each new field from its nodes, and list it here", actual, expected)
	}
}

// listNewRequestFields returns the sorted fields that have been added to the messages of previousFields.
func listNewRequestFields() (names []protoreflect.FullName) {
	for line := range strings.Lines(previousFields) {
		columns := strings.Fields(line)
		message, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(columns[0]))
		if err != nil {
			continue // Its method is gone.
		}
		for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
			if !slices.Contains(columns[1:], strconv.Itoa(int(fields.Get(index).Number()))) {
				names = append(names, fields.Get(index).FullName())
			}
		}
	}
	slices.Sort(names)
	return names
}

package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// BenchmarkTextQuery measures first pages in a partition of 1 million objects. "rare" is in one
// object of 10,000 and "common" in every second one. Each query sees a new Set, so nothing is cached.
// A search over several partitions calls each for its statistics first.
func BenchmarkTextQuery(b *testing.B) {
	names, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: 1_000_000, Seed: 1, ObjectBytes: 64, ManifestBytes: 64})
	if err != nil {
		b.Fatal(err)
	}
	var all []bindings.Binding
	writer := segment.NewWriter()
	for folder := range names.GetFolderCount() {
		prefix := names.GetFolderPrefix(folder)
		for file, end := names.GetLoadedFiles(folder); file < end; file++ {
			body := strings.Repeat("filler ", 1+file%31) + strings.Repeat("common ", file%2*(1+file%7))
			if file%10_000 == 0 {
				body += "rare"
			}
			writer.AddBytes(uint32(file+1), []byte(body), textContentType)
			all = append(all, bindings.Binding{Key: string(names.AppendFileName([]byte(prefix), file)), Version: 1, Size: 2048, Document: uint32(file + 1)})
		}
	}
	textSegment, err := writer.Finish()
	if err != nil {
		b.Fatal(err)
	}
	slices.SortFunc(all, func(a, b bindings.Binding) int { return strings.Compare(a.Key, b.Key) })
	loader := bindings.NewLoader(nil, 1)
	for _, binding := range all {
		loader.Add(binding)
	}
	set, catalog := loader.Finish(), generation.NewCatalog()
	defer catalog.Close()
	s, version := newServer(nil, catalog), uint64(1)
	getTenantRange := func(tenant int) keyspace.Range {
		folder, _ := names.GetTenantFolders(tenant)
		name, _, _ := strings.Cut(names.GetFolderPrefix(folder), "/")
		return keyspace.NewPrefixRange(name + "/")
	}
	for _, keyRange := range []keyspace.Range{getTenantRange(40), getTenantRange(0), keyspace.FullRange} {
		for _, text := range []string{"rare", "common"} {
			for name, steps := range map[string][]querypb.Step{"one": {querypb.Step_STEP_HITS}, "several": {querypb.Step_STEP_STATISTICS, querypb.Step_STEP_HITS}} {
				b.Run(fmt.Sprintf("objects=%d/%s/partitions=%s", set.GetView(version, keyRange).GetTotals().Count, text, name), func(b *testing.B) {
					for b.Loop() {
						version++
						set = set.Apply(nil, version)
						catalog.Withdraw(1)
						catalog.Publish(1, generation.KindText, &generation.Generation{
							Range: keyspace.FullRange, From: version, Through: version, Bindings: set, Segments: []*segment.Segment{textSegment},
						})
						for _, step := range steps {
							request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyRange), Step: step, Text: text, Limit: defaultPageSize}
							if _, err := s.handleRequest(b.Context(), request); err != nil {
								b.Fatal(err)
							}
						}
					}
				})
			}
		}
	}
}

package builder_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
)

// BenchmarkRebuild drops the indexes of one node with 100,000 notes of 2 KB, and waits for the text index.
func BenchmarkRebuild(b *testing.B) {
	const noteCount, commitNoteCount = 100_000, 1000
	requireNoError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	started, err := node.Start(node.Config{DataDirectory: b.TempDir(), ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	defer started.Close()
	config := quire.Config{Endpoints: []string{started.GetAddress()}}
	_, err = quire.InitCluster(b.Context(), config, quire.InitOptions{})
	requireNoError(err)
	client, err := quire.Connect(b.Context(), config)
	requireNoError(err)
	defer client.Close()

	words := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 2, 100_000)
	var result quire.Result
	for start := 0; start < noteCount; start += commitNoteCount {
		result, err = client.Transact(b.Context(), func(tx *quire.Tx) error {
			for number := start; number < start+commitNoteCount; number++ {
				var body []byte
				for len(body) < 2048 {
					body = fmt.Appendf(body, "word%x ", words.Uint64())
				}
				tx.Put(fmt.Sprintf("tenant/folder-%05d/note-%07d.txt", number/20, number), body, quire.WithContentType("text/plain"))
			}
			return nil
		})
		requireNoError(err)
	}
	for b.Loop() {
		requireNoError(client.DropIndexes(b.Context()))
		_, err = client.Search(b.Context(), quire.MatchText("absent"), quire.WithMinVersion(result.Version))
		requireNoError(err)
	}
	b.ReportMetric(float64(b.N*noteCount)/b.Elapsed().Seconds(), "notes/s")
}

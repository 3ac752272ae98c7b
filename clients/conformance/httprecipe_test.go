package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// Concurrent runs of the shell commands in docs/http.md queue for their folder.
func TestHTTPFolderRecipe(t *testing.T) {
	if len(driverCommands) == 1 {
		t.Skip("no -driver flag; run scripts/check-clients.sh")
	}
	const editorCount, movedCount, maxAttemptCount = 10, 6, 12
	page, err := os.ReadFile("../../docs/http.md")
	requireNoError(t, err)
	_, recipe, _ := strings.Cut(string(page), "### The folder transaction")
	recipe = strings.TrimPrefix(strings.Split(recipe, "```")[1], "sh")

	port, err := devcluster.FindFreePorts(1)
	requireNoError(t, err)
	nodes, err := devcluster.Start(t.Context(), devcluster.Options{Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 1, BasePort: port})
	requireNoError(t, err)
	defer nodes.Close()
	client, err := quire.Connect(t.Context(), quire.Config{Endpoints: nodes.GetEndpoints()})
	requireNoError(t, err)
	defer client.Close()
	(&cluster{rootClient: client}).putEmptyObjects(t, "acme/inbox/", editorCount*movedCount)

	var attemptCount atomic.Int32
	var editors sync.WaitGroup
	for range editorCount {
		editors.Go(func() {
			for number := attemptCount.Add(1); number <= maxAttemptCount; number = attemptCount.Add(1) {
				script := strings.NewReplacer("127.0.0.1:7400", nodes.GetEndpoints()[0], "request-51d0", fmt.Sprint("request-", number)).Replace(recipe)
				if output, err := exec.Command("bash", "-c", script).CombinedOutput(); err != nil {
					t.Errorf("the recipe failed with %v: %s", err, output)
					return
				} else if strings.Contains(string(output), `"committed"`) {
					return
				}
			}
			t.Errorf("%d commits took over %d attempts", editorCount, maxAttemptCount)
		})
	}
	editors.Wait()
	listing, err := client.List(t.Context(), "acme/archive/")
	requireNoError(t, err)
	requireEqual(t, "number of moved objects", len(listing.Entries), editorCount*movedCount)
}

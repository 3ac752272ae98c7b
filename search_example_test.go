package quire_test

import (
	"context"
	"fmt"

	"github.com/palisade-docs/quire"
)

// WithMinVersion makes the answer include a commit.
func ExampleClient_Search() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster("acme/plan.txt")
	defer stopCluster()

	commit, err := client.Put(ctx, "acme/2026/summary.txt", []byte("The annual budget for München"))
	if err != nil {
		panic(err)
	}
	result, err := client.Search(ctx, quire.MatchText(`"annual budget" MÜNCHEN`),
		quire.InScope("acme/"), quire.WithMinVersion(commit.Version), quire.WithSnippets())
	if err != nil {
		panic(err)
	}
	fmt.Println(result.Total, "at version", result.Version)
	fmt.Printf("%s: %s\n", result.Hits[0].Key, result.Hits[0].Snippet)
	// Output:
	// 1 at version 3
	// acme/2026/summary.txt: The annual budget for München
}

func ExampleClient_SearchPages() {
	client, stopCluster := connectExampleCluster("acme/budget.xlsx", "acme/2025/budget-q4.xlsx", "acme/2026/budget.txt")
	defer stopCluster()

	query := quire.MatchPath("acme/**/budget*.xlsx")
	for page, err := range client.SearchPages(context.Background(), query, quire.WithMinVersion(4), quire.WithPageSize(1)) {
		if err != nil {
			panic(err)
		}
		fmt.Println(page.Version, page.Hits[0].Key)
	}
	// Output:
	// 4 acme/2025/budget-q4.xlsx
	// 4 acme/budget.xlsx
}

// A listing and a watch from its version miss no change and repeat none.
func ExampleClient_Watch() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster("acme/inbox/a.txt")
	defer stopCluster()

	listing, err := client.List(ctx, "acme/", quire.Recursive())
	if err != nil {
		panic(err)
	}
	if _, err := client.Move(ctx, "acme/inbox/a.txt", "acme/archive/a.txt"); err != nil {
		panic(err)
	}
	for event, err := range client.Watch(ctx, "acme/", quire.AfterVersion(listing.Version)) {
		if err != nil {
			panic(err)
		}
		for _, change := range event.Changes {
			fmt.Println(event.Version, change.Key, "exists:", change.Object != nil)
		}
		break
	}
	// Output:
	// 3 acme/archive/a.txt exists: true
	// 3 acme/inbox/a.txt exists: false
}

package quire_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/palisade-docs/quire"
)

// The folder transaction: list a folder, move files and rewrite the manifest, all or nothing.
func ExampleClient_Transact() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster("acme/inbox/a.txt", "acme/inbox/b.txt", "acme/inbox/c.txt")
	defer stopCluster()

	result, err := client.Transact(ctx, func(tx *quire.Tx) error {
		listing, err := tx.List(ctx, "acme/inbox/")
		if err != nil {
			return err
		}
		moveCount := min(2, len(listing.Entries))
		for _, entry := range listing.Entries[:moveCount] {
			tx.Move(entry.Key, "acme/archive/"+path.Base(entry.Key))
		}
		tx.Put("acme/inbox.manifest", fmt.Appendf(nil, "%d files", len(listing.Entries)-moveCount))
		return nil
	})
	if err != nil {
		panic(err)
	}
	fmt.Println("version", result.Version)

	for item, err := range client.Scan(ctx, "acme/", quire.Recursive()) {
		if err != nil {
			panic(err)
		}
		fmt.Println(item.Key)
	}
	// Output:
	// version 5
	// acme/archive/a.txt
	// acme/archive/b.txt
	// acme/inbox.manifest
	// acme/inbox/c.txt
}

func ExampleClient_Read() {
	client, stopCluster := connectExampleCluster("acme/inbox/a.txt", "acme/inbox/2026/b.txt")
	defer stopCluster()

	results, err := client.Read(context.Background(), quire.Reads{Gets: []string{"acme/inbox.manifest"}, Lists: []string{"acme/inbox/"}})
	if err != nil {
		panic(err)
	}
	fmt.Println("has a manifest:", results.Gets[0] != nil)
	fmt.Println(results.Lists[0].Entries[0].Key, results.Lists[0].Prefixes)
	// Output:
	// has a manifest: false
	// acme/inbox/a.txt [acme/inbox/2026/]
}

// An upload precedes the transaction, so a retry does not read the stream again.
func ExampleClient_Upload() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster()
	defer stopCluster()

	upload, err := client.Upload(ctx, strings.NewReader("a body of any size"), quire.ExpectSize(18))
	if err != nil {
		panic(err)
	}
	defer upload.Release()
	_, err = client.Transact(ctx, func(tx *quire.Tx) error {
		tx.PutUpload("acme/media/talk.mp4", upload, quire.WithContentType("video/mp4"))
		tx.Put("acme/media.manifest", fmt.Appendf(nil, "%d bytes", upload.Size))
		return nil
	})
	if err != nil {
		panic(err)
	}

	body, err := client.OpenRange(ctx, "acme/media/talk.mp4", 10, 8)
	if err != nil {
		panic(err)
	}
	defer body.Close()
	if _, err := io.Copy(os.Stdout, body); err != nil {
		panic(err)
	}
	// Output: any size
}

func ExampleClient_Snapshot() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster("draft.txt")
	defer stopCluster()

	snapshot, err := client.Snapshot(ctx)
	if err != nil {
		panic(err)
	}
	defer snapshot.Close()
	if _, err := client.Delete(ctx, "draft.txt"); err != nil {
		panic(err)
	}

	_, err = snapshot.Stat(ctx, "draft.txt")
	fmt.Println("in the snapshot:", err == nil)
	_, err = client.Stat(ctx, "draft.txt")
	fmt.Println("deleted now:", errors.Is(err, quire.ErrNotFound))
	// Output:
	// in the snapshot: true
	// deleted now: true
}

// A transaction from Begin is one attempt, so its caller sees the conflict.
func ExampleClient_Begin() {
	ctx := context.Background()
	client, stopCluster := connectExampleCluster("manifest")
	defer stopCluster()

	tx := client.Begin(quire.WithID("request-8f2c"))
	defer tx.Rollback()
	manifest, err := tx.Get(ctx, "manifest")
	if err != nil {
		panic(err)
	}
	if _, err := client.Put(ctx, "manifest", []byte("written by someone else")); err != nil {
		panic(err)
	}
	tx.Put("manifest", append(manifest.Body, '!'))
	_, err = tx.Commit(ctx)
	if failure, ok := errors.AsType[*quire.Error](err); ok && errors.Is(err, quire.ErrConflict) {
		fmt.Println("conflict on", failure.ConflictKey)
	}

	outcome, err := client.GetOutcome(ctx, "request-8f2c")
	if err != nil {
		panic(err)
	}
	fmt.Println(outcome)
	// Output:
	// conflict on manifest
	// aborted (conflict)
}

// A caller that crashed repeats the call and gets the first result, although the source is gone.
func ExampleWithIdempotencyKey() {
	client, stopCluster := connectExampleCluster("queue/job-17")
	defer stopCluster()

	for range 2 {
		result, err := client.Transact(context.Background(), func(tx *quire.Tx) error {
			tx.Move("queue/job-17", "done/job-17")
			return nil
		}, quire.WithIdempotencyKey("finish job-17"))
		if err != nil {
			panic(err)
		}
		fmt.Println("version", result.Version)
	}
	// Output:
	// version 3
	// version 3
}

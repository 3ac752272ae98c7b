// Package quire is the Go client of Quire, a replicated object store with strictly serializable
// multi-key transactions. This program runs against the cluster that `quire dev` starts:
//
//	package main
//
//	import (
//		"context"
//		"fmt"
//		"log"
//		"path"
//
//		"github.com/palisade-docs/quire"
//	)
//
//	func main() {
//		ctx := context.Background()
//		client, err := quire.Connect(ctx, quire.Config{Endpoints: []string{"127.0.0.1:7400"}})
//		if err != nil {
//			log.Fatal(err)
//		}
//		defer client.Close()
//
//		if _, err := client.Put(ctx, "acme/inbox/a.txt", []byte("hello")); err != nil {
//			log.Fatal(err)
//		}
//		// The function runs again after a conflict, until ctx ends.
//		result, err := client.Transact(ctx, func(tx *quire.Tx) error {
//			listing, err := tx.List(ctx, "acme/inbox/")
//			if err != nil {
//				return err
//			}
//			for _, entry := range listing.Entries {
//				tx.Move(entry.Key, "acme/archive/"+path.Base(entry.Key), quire.Overwrite())
//			}
//			tx.Put("acme/inbox.manifest", []byte("0 files"))
//			return nil
//		})
//		if err != nil {
//			log.Fatal(err)
//		}
//		fmt.Println("committed at version", result.Version)
//	}
//
// [Client], [Snapshot] and [Tx] share the methods of [Reader]. A Client reads at a fresh snapshot
// on each call, a Snapshot at one version, and a Tx at one version with its own writes applied.
// [Client.Search] finds objects by path, prefix or text, and [Client.Watch] follows their changes.
// Every failure is an [*Error], apart from the errors that a transaction function returns.
//
// # Invariants
//
//   - Every commit request carries an id and a snapshot, and a resend repeats both, so no failover
//     gives a transaction a second effect.
//   - Only a logged decision is [ErrAborted]. Once a commit request has had an unknown result, the
//     transaction ends with a decision, [ErrOutcomeUnknown] or [ErrOutcomeExpired].
//   - A transaction depends on everything that its reads revealed, absent keys and gaps included.
//   - [Client.Close] stops every goroutine that the package started.
package quire

// Command idempotentwrite appends a line to the object KEY under the idempotency key KEY, and prints the commit
// version. scripts/check-upgrade.sh compiles it against the Go client of every release.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/palisade-docs/quire"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: idempotentwrite TOKEN KEY")
	}
	ctx, token, key := context.Background(), os.Args[1], os.Args[2]
	certificate, err := os.ReadFile(os.Getenv("QUIRE_CA_FILE"))
	if err != nil {
		log.Fatal(err)
	}
	client, err := quire.Connect(ctx, quire.Config{Endpoints: strings.Split(os.Getenv("QUIRE_ENDPOINT"), ","), Token: token, CACertificate: certificate})
	if err != nil {
		log.Fatal(err)
	}
	result, err := client.Transact(ctx, func(tx *quire.Tx) error {
		stored, err := tx.Get(ctx, key)
		if errors.Is(err, quire.ErrNotFound) {
			stored = &quire.Object{}
		} else if err != nil {
			return err
		}
		tx.Put(key, append(stored.Body, "line\n"...))
		return nil
	}, quire.WithIdempotencyKey(key))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(result.Version)
}

//go:build linux

// Command floor measures the latency floor of a replicated store's message pattern.
// Its pattern `today` defines the benchmark's latency limit, so its messages, syncs and timing must not change.
package main

import (
	"log"
	"os"
	"runtime"
	"runtime/debug"
)

func main() {
	commands := map[string]func([]string) error{"serve": runServer, "run": runGenerator, "merge": mergeResults}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: floor serve|run|merge [arguments]")
	}
	debug.SetGCPercent(800)
	if runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2) // A blocking fdatasync must not hold the only scheduler context.
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

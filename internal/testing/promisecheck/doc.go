//go:build linux

// Command promisecheck starts quire processes behind loopback proxies, injects faults under load, and checks the clients'
// history against a multiversion map. It is model-made, runs only on Linux, and imports only the Go client and the public protocol.
// It exits with 1 on a violation, and with 2 on a setup error.
//
//	go build -o bin/ ./cmd/quire ./cmd/quire-s3 ./internal/testing/promisecheck
//	bin/promisecheck -binaries bin -output NEW_DIRECTORY -history mixed -s3 -follow -resume \
//	  -conflict-window 5s -read-window 40s -journal-retention 20s -upload-lease 6s -repair-delay 5s
//	bin/promisecheck -check NEW_DIRECTORY/history.jsonl.gz -corrupt
//
// That run needs about 6 GB of disk. -seed fixes the fault schedule and each worker's choices, but not their interleaving.
// The report counts the evaluations of the rules, and names those without any. If the flags should have exercised one of
// them, that violates rule_skipped. After a violation of unresolved, the model may lack commits, which violates other rules too.
//
// -faults also accepts these, beside its defaults:
//   - membership.go: rolling_restart, lasting_{kill,pause,partial_cut,refuse_inbound,refuse_outbound,leader_cut}, client_cut,
//     pause_all, drain_cancel, change_tolerance, destroy_tolerated, shrink_grow, {outage,pause}_beyond_tolerance,
//     rotating_outage, and idle_FAULT, which stops the writers.
//   - topology.go: during_{join_drain,join_remove,replace,tolerance,resize}, lasting_random_cuts, and, with -zones or -hosts,
//     {destroy,kill,pause,partition}_{zone,hosts}.
//   - recovery.go: recover_{plain,cancelled,crashed,concurrent,returning,faulted}, and recover_dropping on 3 nodes.
//   - resume.go: lagging_voter_empty_disk, dead_voter_restart, dormant_voter_kill, lost_tail_markers, unused_seeds, empty_and_old_disk.
//   - rotation.go: rotate_key, with -tls.
//
// During rolling_restart, lasting_* and the zone and host faults, each failed probe of service.go is a violation. SIGKILL keeps
// the page cache, so no fault loses unsynced writes. Replicas erase rows only in runs of over 5 minutes. Shards merge with
// -max-shard-bytes 65536 -merge-delay 320s -duration 460s -call-interval 400ms.
package main

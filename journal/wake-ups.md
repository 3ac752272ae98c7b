# The fixed cost of a message, a batch and an idle second

**Problem.** On three nodes a commit took 3,400 µs of CPU at 1,500/s and 8,000 µs with one client, against 700 µs under load. An idle
node used 2 to 4% of a core, with 500 to 750 context switches a second.

**Method.** A virtual machine with 32 cores, where other work kept the load at 7 to 75 and often saturated the disk. Runs in sequence
differed by 50%, so the variants ran **at the same time**, for 5 s each. CPU time and context switches come from `/proc/PID/task/*/schedstat`,
their causes from `perf record -e cs -c 1 -g`, and handoffs from Go's execution trace. "3 nodes" have 4 processors each. "17 nodes" are
3 voters, 2 gateways and 12 storage nodes of 2 processors, on tmpfs. Differences under about 4% are noise. Nothing ran with TLS.

## Where the time went

At 1,500/s on 3 nodes, a commit had 43 context switches and 103 system calls: 24 `futex`, 23 `read`, 19 `epoll_pwait`, 13 `write`, 12 `nanosleep`, 7 `pwrite` and 4 `fdatasync`.

| Share of the CPU time | 3 nodes, 1,500/s | Storage nodes of 17, 1,000/s | The same, idle |
|---|---|---|---|
| Scheduler: parking, polling, spinning and waking | 19% | 25% | 54% |
| The runtime's monitor thread | 7% | 14%, and **half of the context switches** | 12% |
| Syncs and their writes | 16% | | |
| Growing the stacks of new goroutines | 2% | 1% | 1% |

Socket calls took 11% in a later profile. No function of the project had over 1.5% besides.

**Wrong guess:** that goroutine handoffs are the cost. A lone commit passes about 20 on its critical path: reader to worker at each hop, commit to
batcher to each blob call and back, proposal to round to log writer to marker writer, acknowledgement to applier to proposer to round to caller. In a merged
trace of three nodes, most took 2 to 15 µs, since the woken goroutine runs next on the same thread. Of a transaction's 2.4 ms, the two rounds of syncs took 0.8 ms.
`GOMAXPROCS=1`, which wakes no thread for a handoff, saved only 9 to 10% of one client's CPU time. Removing all of them would hardly gain more.

**The monitor thread** parks when all processors are idle. The next ordinary system call wakes it, and it then polls every 20 µs, in effect 75, at least 50 times before it backs
off toward 10 ms. A node that is often idle for a moment, and writes a log, never lets it back off.

## Changes

| Change | Setting | CPU before | After | Context switches before | After |
|---|---|---|---|---|---|
| A sync releases its processor first (`runtime.entersyscallblock`). Per commit, µs | 2 processors, one client | 7,509, 8,166, 9,363 | 7,468, 7,719, 8,756 | 170, 187, 176 | 169, 168, 157 |
| | 2 processors, 1,500/s, saturated disk | 1,394, 1,476 | 1,293, 1,346 | 11, 12 | 6, 6 |
| | 4 processors, one client: **worse** by itself | 7,507, 8,027, 9,415 | 8,056, 8,309, 9,599 | 168, 179, 160 | 185, 190, 169 |
| The monitor never parks, and so stays at 10 ms | 3 nodes, one client | 8,038, 6,958 | 6,597, 6,048 | 179, 165 | 108, 104 |
| | 3 nodes, 1,500/s, saturated disk | 1,628, 1,647 | 1,467, 1,647 | 21, 20 | 17, 19 |
| | 17 nodes, 1,000/s | 2,294, 2,298, 2,515 | 2,050, 2,068, 2,269 | 30, 31, 37 | 18, 20, 23 |
| Periodic loops and liveness timers share ticks. Per second, ms | 17 nodes, idle | 365, 381, 377 | 319, 337, 327 | 10,500, 10,300, 11,000 | 8,700, 8,500, 8,800 |
| Pause probes are 110 ms apart until one is late. Measured with the monitor's change, which alone gave 2% here | The same | 278, 295, 305 | 203, 221, 219 | 9,000, 8,900, 8,900 | 5,500, 5,400, 5,300 |
| Together, being too small to separate: witnesses answer on the reader goroutine, empty turn partitions stop their timers, and write deadlines exist only during blocking writes | 3 nodes, one client | 5,729, 5,669, 6,145 | 5,327, 5,484, 6,046 | 87, 95, 101 | 85, 92, 99 |
| A task's stack grows once, at its start. Measured with 16 KiB. With the 8 KiB kept, stack growth fell from 2.1 to 1.0% of a profile | The same | 5,327, 5,484, 6,046 | 5,307, 5,275, 5,599 | | |
| **All, against the same commit without them** | 3 nodes, one client | 6,196, 6,583, 6,595 | 5,386, 5,545, 5,621 | 133, 133, 140 | 92, 91, 94 |
| | 3 nodes, 1,500/s; a slow disk made batches large | 1,628, 1,525, 1,423 | 1,566, 1,507, 1,358 | 21, 21, 21 | 19, 18, 19 |
| | 17 nodes, 1,000/s, saturated machine | 2,177, 2,298, 2,514 | 2,201, 2,218, 2,362 | 13, 20, 26 | 12, 14, 16 |
| | 17 nodes, idle | 595, 531, 552 | 380, 362, 391 | 10,500, 10,700, 11,000 | 5,400, 5,400, 5,300 |

One client's p50 hardly moved: 4.06, 4.21 and 4.64 ms before, and 4.02, 4.03 and 4.54 ms after.

### What they cost

- The runtime has no setting for its monitor. `GODEBUG=schedtrace=N` stops the parking as a side effect, and is read only at the start, so `quire server` executes itself once more.
  At the largest N the runtime prints a line for each 24.8 days of the machine's uptime. A Go release that drops the side effect would only undo the gain.
- Preemption comes later. While two goroutines computed on both processors of an echo server, its p50 was 14 and 9 ms instead of 10 and 8. With one free processor nothing changed.
- A slow monitor no longer takes the processor from a short blocking call, so reads and writeback release theirs too. A read tries `RWF_NOWAIT` first. A cached one of 4 KiB takes 1.0 µs
  instead of 0.55. Sixteen readers on 2 processors made 31,000 to 39,000 uncached reads a second, against 26,000 to 51,000. That device answers in about 50 µs; a slow one, where the release should gain, was not available.
- A node stopped for 50 of each 100 ms was marked after 1.3 s instead of 1.1, and one stopped for 500 of each 1,000 ms after 2.8 s instead of 2.7; one run each.

## Not kept

| Option | Result |
|---|---|
| A timer slack of 2 ms for the monitor thread | 11 and 17% of one client's CPU, like the kept form. Setting another thread's slack needs `CAP_SYS_NICE`, and the threads that the monitor starts inherit it |
| No commit notification to followers until the next append or tick | 2 to 6% of one client's CPU. A read at a follower would wait up to 30 ms |
| Writing zeros 64 KiB ahead of a growing log, so that a sync needs no inode write | -1 to 2% of CPU and 2 to 6% of one client's p50. It doubles the bytes written, and recycled segments gain nothing |
| Reads and registrations on the reader goroutine | Not built. They may wait for a turn or a disk, and the timer that would hand the socket to another goroutine can wake a thread itself. In a tight loop `BenchmarkInlineCall` gains nothing (18 to 20 µs against 18 to 26), since a thread is spinning anyway |
| Fewer bare TCP acknowledgements | Not built. They are 20% of the packets of 17 nodes: one for two one-way messages, one for each call on a sparse connection, and one for about seven messages on a dense one. Raft's responses could carry theirs by using the request's connection, which is 6% of the packets at 1,000/s and by calculation 1% at 15,000/s |
| Fewer heartbeats to followers | Not built. They are 2% of the messages at 15,000/s on 59 machines, and the detection of slow links needs their samples |
| Tuning the collector for 2 processors | An echo server with 300,000 live objects answered during forced collections at a p50 of 0.7 ms and a p99 of 3 to 4 ms, and otherwise at 0.2 and 0.6 to 1.4 ms. The limit is 25 ms. Two computing goroutines cost ten times as much |

What remains is the number of batches: each has about six syncs and over ten messages.

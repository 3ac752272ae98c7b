# Turns and leases of Python, TypeScript and HTTP callers

**Problem.** These callers retried with a backoff. An earlier measurement had 50 Python editors of one folder at 11 commits/s against Go's 250, and a TypeScript one starved after 227 attempts.
The goal is at most 1.2 attempts for each commit, a p99 of 1 s, no starvation beside Go clients, and if possible 80% of Go's rate.

Since any gateway serves a turn, the nodes needed no change. Each client has one class of about 100 lines, `Turns`, with Go's rules and constants.

| Question | Choice | Rejected |
|---|---|---|
| `turn_id` in the first read | Omitted. These clients send one copy at a time, and the gateway ends the turn of a failed call | Go's `EndTurn` by name, which release 0.6.0 refuses. A lost response now costs one term of 350 ms |
| The snapshot of `TakeTurn` | Ignored: the first read takes a fresh one, which is no older | A second way to open a transaction |
| `EndTurn` | One attempt, awaited for at most 350 ms | A background call is lost when a script exits, and its folder then waits for the term |
| `turn_refusal` | Paid from the retry budget, and asked again until `timeout` | Failing at once, which no other refusal does |
| Concurrent first reads in TypeScript | They wait for the first | A `get` beside a queued listing would fix a snapshot from before the turn |
| Go's allowances for congestion and recursive writes | Omitted | They need a mean of commit times, and these clients have no admission by delay |

## Results

`go run ./bench/editors -binaries bin`: three nodes and 50 editors in one process, in three rounds of 5 s. The machine had 32 cores and a load average of 22 to 24 from other work, so the rates vary.
The old clients ran once, directly afterwards. All measurements are model-made.

| Caller | Commits/s | Share of Go's in each round | Attempts per commit | p99, ms | 25 editors beside 25 of Go, commits/s |
|---|---|---|---|---|---|
| Go | 347, 497, 356 | | 1.00 | 179 to 284 | |
| Python before | 23 | | 7.78 | 5,760 | 4 against 267 |
| Python | 184, 271, 197 | 53, 55, 55% | 1.00 | 233 to 304 | 153 to 177 against 159 to 181 |
| TypeScript before | 109 | | 4.72 | 4,134 | 4 against 301 |
| TypeScript | 293, 325, 244 | 84, 65, 69% | 1.00 | 228 to 515 | 163 to 174 against 165 to 177 |
| JSON over HTTP, from a Go program | 294, 299, 263 | 85, 60, 74% | 1.00 | 190 to 294 | 139 to 182 against 139 to 180 |

One run against release 0.6.0, on a busier machine, also had 1.00 attempts, except for Python alone (1.24). Its HTTP editors had a p99 of 1.8 s.

**The 80% are missed.** The folder is serial, so each client's time from the grant to the commit request adds to a cycle of about 3 ms. Python spends about 2.4 ms of processor time for each commit,
under one interpreter lock. I did not attribute the gap of the other two. They decode 50 full entries where Go gets packed ones, and their `listing` dependency makes the gateway list the folder again.

| Change in Python | Share of Go's rate, at a load average of 55 to 70 | |
|---|---|---|
| Turns alone | 42%, one run | |
| One httpx transport for each connection, without `httpx.Client`. A shared pool polls all its sockets for each request | 61 and 53% | Kept |
| The gateway holds a first read in a long queue, which saves one of three requests | 57, 53 and 65%, against 63, 63 and 50% in alternating runs | Dropped |

The scenarios are in `clients/conformance/turns_test.go`. With the old Python client, `FolderEditors` took 193 attempts for 30 commits.

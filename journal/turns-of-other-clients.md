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

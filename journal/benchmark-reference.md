# Distributions and report fields of the benchmark

These are the details behind [the benchmark](../docs/benchmark.md), as of release 0.5.0.

## Workload

| Item | Distribution |
|---|---|
| Tenants | One per 2,000 objects, at least 8, sized by Zipf 1.0 |
| Folders | 2 to 8 segments deep, never nested. Log-normal sizes: median 30, up to 2,000 |
| Files | Names of 8 to 60 bytes, 15% non-ASCII. 2,048 bytes of text, from 50,000 words by Zipf 1.0 |
| Manifests | 512 bytes of JSON in each folder |
| Source folders | Zipf 0.8, each capped at 10 transactions/s. A quarter of the traffic goes to three tenants, redrawn every 30 s |
| Destinations | The tenant's folder that is furthest below its loaded size; for 5%, in the tenant that is furthest below |

A **folder transaction** reads a listing and its manifest, moves six random files and rewrites the manifest, retrying on conflicts.
A depleted source is replaced (`substituted_count`), and one that lists under six files commits nothing (`short_count`).
A namespace too small for the cap gets uniform traffic (`folder_rate_cap_exceeded`).

For each 100 transactions, `--mix peak` adds 300 each of `get`, `stat` and `list` by Zipf 0.99; 5 uploads, overwrites or deletes; and 5 path, prefix or text searches
of one tenant, for the total and 20 hits. Text queries are one word, two, a phrase or a rare prefix, at 4:4:1:1, with snippets. One body in 16 is verified.

| `--scenario` | Traffic | Extra output |
|---|---|---|
| `large-bodies` | 1% of the transactions upload 50 MB | `operations.large_body`, excluded from the top-level figures |
| `old-snapshots` | 10% first try a 10 s old snapshot, preferably on unchanged folders | `old_snapshots`: `commit_count`, `abort_count`, `spurious_abort_count` |
| `hot-folder` | One folder gets 1,000 more arrivals/s, and a ten times slower client | `operations.hot_folder`, `.slow_client`, `.hot_folder_refill`; `hot_folder.serial_efficiency` (rate times uncontended latency) |
| `hot-tenant` | After the warmup, one small tenant gets a tenth of the transactions | `operations.hot_tenant_onset` (3 s) and `.hot_tenant`, excluded from the top-level figures |
| `neighbor` | Another token runs one load of `--neighbor` for half of each `--neighbor-period` | `operations.beside_KIND` and `.beside_none`; its own counts in `neighbor` |
| `overload` | 70% of `--rate`, 300% for 30 s, then 70% | `overload`: `goodput_per_second`, and `recovery_seconds` until three consecutive seconds meet the latency limit |

The neighbor needs the right `admin`, for its token and its retention. It has 20,000 notes and files of 50 MB, and deletes them at the end. `--help` lists its loads; `index-drop` is a further one.
To keep it out of the measuring process, pass `--external-neighbor`, and start `quire-bench neighbor` with the same two flags and clock.

`run --tree PREFIX` uses an imported tree instead. **It moves and renames the files under that prefix**, and adds manifests.
To measure another store, implement `Backend` of `internal/tools/workload`, as `cmd/quire-bench` does.

## Method

- **Latency.** With `--rate`, arrivals are Poisson, and latency runs from the scheduled arrival, including queueing, retries and the generator's lateness (`dispatch_delay_p99_ms`).
  With `--clients`, it runs from the operation's start. A refusal, timeout, dropped arrival or unknown outcome is infinitely slow.
  The timeout is 10 s; 8,192 operations run at once, and 131,072 more may wait (1,024 in `overload`). A hot folder has its own 256.
- **Index lag** runs from a commit's acknowledgement until a path and a text search have answered at its version. It is sampled about ten times a second.
- **Audit.** `run` reads every folder before and after, and resolves unknown outcomes. Each folder and manifest must match the acknowledged commits,
  and every loaded file must exist exactly once. Nothing else may write there. An unfinished audit fails, as after a signal (`interrupted`).
- **Capacity** is the highest rate that is `sustained` for 3 minutes. `capacity` bisects to 5% with 15 s trials, and lowers the rate until a full run passes.
  It prints `capacity_per_second` and `trials`.

## Output

An unmeasured figure is `null`, and infinity is `1.7976931348623157e+308`.

| Field | Meaning |
|---|---|
| `committed_per_second`, `p50_ms`, `p99_ms`, `p999_ms`, `max_ms` | Folder transactions after `--warmup`; `operations` has the other kinds |
| `round_trip_ms`, `latency_limit_ms` | The median TCP handshake R; `--latency-limit`, or with `merge --floor` the larger of 25 ms and twice the floor's p99 |
| `sustained` | p99 is within that limit, no lag grows, and the audit passed |
| `audit_ok`, `audit_problems`, `failed_count`, `first_error` | Correctness and failures |
| `abort_rate`, `search_refused_fraction` | Shares of the attempts and of the searches |
| `mean_stages`, `slowest_stages` | `queue_ms`, `read_ms`, `retry_ms`, `commit_ms` and `attempts`, over all and over the slowest 1% |
| `longest_commit_gap_ms` | The longest interval without an acknowledgement |
| `apply_lag_p99_ms`, `index_lag_p50_ms`, `index_lag_p99_ms` | The slowest shard replica; the indexes |
| `lag_growing` | A median lag of the last third is infinite, or 500 ms above that of the first |
| `server_cpu_us_per_commit`, `disk_bytes_per_commit`, `log_bytes_per_commit` | Summed over the nodes; imprecise in runs of a few seconds |
| `client_cpu_us_per_commit` | Generator and client; Linux only |
| `object_count`, `object_size`, `manifest_size` | The namespace |
| `timeline` | Each second, with `--timeline` or `--part` |

### Costs by role

These need the `metrics` right. Roles are `leader`, `follower`, `gateway`, `storage`, `generator` and `total`; `usage_problems` names missing sources.
Host figures need Linux, `quire-bench agent` (read-only, unauthenticated) on each host, and `--agent ROLE=HOST:PORT`. Without agents, `local-host` is the generator's machine.

| Source | Fields |
|---|---|
| Hosts, in `roles`; includes TCP and TLS | `packets_per_commit`, `bytes_per_commit`, `host_cpu_us_per_commit`, `max_host_utilization`, `max_host_steal` |
| Processes, in `roles` | `cpu_us_per_commit`, `messages_per_commit`, `message_bytes_per_commit`, `socket_writes_per_commit`, `socket_writes_by_lane` |
| Each RPC method; each histogram | `messages`; `server_stages` |

# Load and waiting time by tenant and folder

## Problem

The console ranked folders by conflicts. Turns replace conflicts with waiting, so a folder whose transactions waited 2 s had
no conflicts and did not appear. Failed reads were not counted. After the loss of a majority the page only dimmed
"Healthy, 3 of 3". On three nodes, status said "repair starts in 48s", although no node could take the copy.

## Options for the load

| Option | Verdict |
|---|---|
| A Prometheus label for every folder | Unbounded series. Not built |
| The Misra-Gries summary of the conflicts, on every request | A lock and a map update for each request, and one counter for each name where six are needed. Not built |
| A fixed sample of 1 in 64 | A folder at 5 commits/s would have no sample in half of the 10 s windows. Not built |
| A sampling period that grows within each second (chosen) | Exact for the first 256 events. After n events it takes one in n/256, weighted by that period, which is unbiased. The samples grow with log n (about 1,400 for 30,000 events), so the table needs no eviction |

`BenchmarkRecordRequest` names another folder in each request, and includes building the report. Three runs on a busy machine:

| Requests/s on the node | 200 | 2,000 | 20,000 |
|---|---|---|---|
| Sorting the whole table, with map lookups in the comparison (one run) | 2,016 ns | 779 ns | 152 ns |
| Inserting into a sorted list of 16 (chosen) | 609 to 835 ns | 262 to 267 ns | 61 to 70 ns |

The caller adds two clock readings. The guess that the sampling path would dominate was wrong: the report did.

## Decisions

- Names are ranked by the total time of their requests, not by their count. That one order surfaces both a busy tenant and a slow,
  lightly used folder.
- A wait for a turn is a series of polls of 100 ms, so no single request shows 2 s. The polls' times are summed and divided by the
  number of finished waits. With 20 clients that hold a folder for 50 ms each, that gives 967 ms; 19 predecessors take 950 ms.
- A read that its caller cancels counts as failed only after 1 s, because the slower of two hedged calls is cancelled too.
- A scrape token usually may not read keys. The load metrics are therefore built for each scrape, with the caller's rights.
- The console discards a status when the next call fails. A dimmed "Healthy" still reads as healthy.
- Status asks the planner's own `chooseTarget` whether a repair has a destination, instead of counting nodes.

# Tables for scopes that are searched often

**Problem.** After [the first round](search-cost.md), `peak` still had 3% of its searches refused on 300 machines. Each partition of the largest tenant gets 38 searches of each kind per second,
and a two-core node scans on one processor. Replaying that rate on a real node kept that processor 75 to 90% busy. Waiting for coverage and fan-out cost little.
Half of a text search was three passes over the B+ tree, for names, documents and ranking, which miss the cache at each leaf however few keys match.

**Design.** After 16 scans of a scope with at least 16,000 keys, a background task builds a table: flat columns ordered by document, and one inverted index of all names.
A search compares its tree with that of the previous search, skipping shared leaves. That yields a bitmap of removed rows and a small tree of added keys, which the old code scans.
At a sixteenth of changed keys, the table is rebuilt by renumbering its postings, so only the added names are tokenized. Any two trees can be compared, so no table depends on versions or on a builder's history.

`BenchmarkPeakSearch` on two cores of a busy machine, in ms. The last row alternated with the first. Old and new builds gave equal checksums of all answers.

| Build | Text, mean | Text, p99 | Glob, mean |
|---|---|---|---|
| Before | 22.0, 18.5, 16.7 | 102, 88, 83 | 4.5, 3.6, 3.4 |
| Tables, one run with versions in random order, against 21.1 before | 11.6 | 53 | 2.7 |
| Also only counting rows that cannot reach the page, and dropping named documents that lack a required clause | 11.6, 11.0, 8.8 | 64, 55, 51 | 2.9, 2.7, 2.2 |

In profiles, the last two changes together lowered ranking from 5.3 to 3.2 ms. The benchmark's versions now ascend, as those of real searches do.

A real node with 500,000 objects in two partitions, two processors for scans and 200 commits/s got the workload's searches for 13 s, after 5 s of warmup. Builds alternated, at load averages of 34 to 140.

| Searches/s | Text p50, p99 ms before | After | Refused text searches before | After |
|---|---|---|---|---|
| 112, the largest tenant's rate | 65, 420; 526, 7,940 | 60, 338; 34, 299 | 0; 0 | 0; 0 |
| 180 | 7,098, 10,002; 5,634, 9,590 | 31, 242; 1,630, 8,480 | 59%; 33% | 0; 11% |

At 112/s, partitions used 1.8 and 1.5 cores before, and 1.0 and 0.9 after. The p99 of 50 ms is still missed: the commonest word alone takes about that long.

**The estimate of a fourfold gain was wrong.** A mean query decodes 100,000 postings and has 35,000 matches, and each match still passes through five loops. No function has over a tenth of the profile.

| Not built | Estimate |
|---|---|
| A bitmap and a column of frequencies for each common word, kept with the table | Half of the mean and a quarter of the p99. They would have to be dropped when a document is lost or damaged, or answers would be wrong |
| Partitions of 60,000 keys for large tenants | A quarter of the latency for four times the calls, while packets limit the cluster |
| An index of the catalog's generations | Listing them takes 7% of a search's CPU, since first pages lease hundreds |

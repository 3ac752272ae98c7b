# Checking searches and watches

## Problem

A search must equal a scan at its version, and a watch must yield each transaction once. A checker that calls the
server's glob matcher, tokenizer or ranking passes whenever that code is wrong in the same way on both sides.

## Options

1. Record bodies, and evaluate queries with `textquery.Query.MatchBody`. It checks the index but not the tokenizer or the
   parser, and has no scores. It is used only for real text, where no other tokenizer is available.
2. Generate bodies and queries from a table of spellings with their expected terms, and record the terms. The checker
   then needs only term lists, and has its own BM25 and glob translation. **Chosen.**

Scores are compared within a relative 1e-9. Two hits must be in key order only if their lengths and frequencies are equal,
because other equal scores may round differently.

## Evidence that it can fail

- 35 doctored histories each break the expected rule.
- A builder that drops the last commit of a journal page gave 17 violations in one short scenario.
- A gateway that overstates a watch's `through` gave 105.

No violation was found in the real code: 24 random simulated runs (1, 3 and 5 nodes, 8 seeds, 60 s each), and 40 s on
three processes with 982 answered searches. On 12,273 real files (114.5 MB of text), 720 queries with 286,214 hits agreed
with the scan after incremental indexing, a rebuild and a drop, with identical order, scores and snippets.

## Wrong guesses in the tests

`TestInterruptedRecovery` failed three times for its own setup, each time without a violation in the history.

- An outage just past the journal retention does not force a comparison. The restarted replica refills its journal from
  the voters' log, which is trimmed later, and the builder reads that. The test now waits twice the retention.
- Delaying replies by 3 s does not make a small recovery outlast the retention. The test now partitions the builder, and
  requires that the recovery is still in progress afterwards.
- A stalled recovery cannot be observed a second time, because it finishes before the other nodes reconnect. It is now
  stalled once.

## Long polls in the client

A waiting call looks like a stalled one. Each call therefore states how long it lets the gateway wait, which is added to
its timeout and its hedge delay. The waits are short (1 s for a search, 2 s for a watch) and repeated, so that a gateway
that stalls silently is left after one of them.

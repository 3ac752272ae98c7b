# Moves and deletes of any size

## Problem

A recursive move is one transaction, and so ends at 50,000 files. A platform must rename and delete tenants with millions.

## Options

| Option | Verdict |
|---|---|
| An indirection from prefixes to ids | Atomic at any size, but every read, index and stripe would pay for it |
| A job on the leader | Survives the caller, but needs stored state, cancellation and the caller's rights |
| Batches from the client, with a cursor object | The cursor is one more thing to clean up |
| Batches from the client, where the remaining keys are the only state | Chosen. Repeating the command resumes it |

Each batch lists the next keys and moves them in the same transaction, so a file exists exactly once at every version. Passes repeat until one batch
covers the whole source, which is then empty at the returned version, also if others wrote behind the cursor. That batch is an ordinary recursive
write, so its tombstone aborts late writes. A batch halves after a refusal for its size, or after slow conflicts.

Nested prefixes are refused in both directions. Moving `a/b/` to `a/` turns `a/b/b/x` into `a/b/x`, which a later batch could not tell from a source.

## Cost

With 5,000,000 files on one process, a `SIGKILL` after 5 s left 275,000 moved and the total unchanged.
Repeating the command moved the other 4,725,000 in 74 s, and deleting all took 28 s. This is one run, on a busy machine.

# Certifier checkpoints

## Problem

A restarted voter must decide exactly like one that never stopped. That needs the conflict history, which measures
660 MiB at its limit and is wholly replaced every 30 s or less. The feed also needs every commit above the feed floor.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Write the history in each checkpoint | About 130 MB/s at one checkpoint every 5 s; the disk does about 240 MB/s |
| Append the write keys to a second log | Nearly the whole Raft log again |
| Start empty and abort older snapshots | The restarted voter would disagree with the others |
| Decide the last 30 s of the log again | Those decisions need the 30 s before them, and so on |
| Replay the log with stored verdicts | Chosen |

## Design

Every 5 s of log time the machine encodes its small state as a candidate. The checkpoint index is the newest
candidate whose version both the conflict floor and the feed floor have reached. The file holds that state, the
verdicts from there to the current entry, and the list of outcome runs through the current entry. Commits are the
default verdict and take no bytes. Other verdicts include the index of the conflicting read, so a replay returns the
same `Result`, and it checks that it ends at the recorded version.

`Apply` only freezes a table and hands over slices. A goroutine does the I/O, and a checkpoint that comes due meanwhile
is skipped. Without commits, a checkpoint is written once a minute to truncate the ticks.

The costs: the log keeps at least the conflict window, a restart applies it again, and watermarks restart from the
checkpoint index.

Each floor has a queue of about 128 samples of (clock, version), so the state does not grow with a six-hour window. A
floor is never early, and late by at most 1/128 of its window. The key limit is one more window, with the count of
written keys as its clock.

## Mistake

The first version let a restored snapshot only raise the outcome store's floor. A peer's checkpoint can have a higher
checkpoint index and still end at an earlier entry than the local one. The voter would then hide outcomes that its peers
still see, and decide a resend differently. A restore now replaces the floor. The recovery property test transfers
snapshots in both directions, and cuts power at random file operations.

# Versions of another history

## Problem

A model-made check kept a watch position, restored a backup into a new cluster, and resumed once that cluster had passed
the position. The watch succeeded and skipped changes. A restored cluster counted from 1, and `cluster recover` assigned
the versions of dropped commits again; two tests even asserted that. Reads at a version, read preconditions, page tokens and
generated transaction ids had the same defect, since each is or embeds a version.

## Options

Only the last was built. The numbers are computed.

| Option | Why not |
|---|---|
| A history id beside each version | Every caller must store and send it. One that does not is unprotected |
| A history counter in the high bits | Two restores of one backup, or two recoveries from the same disk images, choose the same counter |
| Continue at the wall clock in microseconds | Safety would depend on clocks. Restores one second apart overlap after a million commits |
| A random first version for every cluster | Covers unrelated clusters too, but not a recovery, and every version takes 7 varint bytes and 15 digits |
| Jump by a fixed plus a random distance, at a restore or recovery only | Chosen |

Versions must stay below 2^53. The fixed part, 2^40, is 127 days at 100,000 commits per second, so the abandoned history
is below the new range by construction. The random part is up to 1/64 of the unused versions, 2^47 at first. Sibling histories of
N commits overlap with probability 2N / 2^47. Each jump in a chain narrows that range, by 1/128 on average. At least 250
jumps in a row keep the full fixed part. After that a restore starts low again, and a recovery jumps less far.

## Design

The gap is a field of the cluster map, so the log, checkpoints and map distribution carry it without a new mechanism. The
certifier raises its version when it applies that map. Shards, journals and indexes needed no change, because a replica of
part of the key space already sees sparse versions. Two places assumed dense ones: the feed, which advanced only with a
commit, and the limit of 1,000,000 versions of replica lag, which a jump would have exceeded for every absent replica.

- **Floors do not suffice.** The first idea was to raise all floors to the new version. A pin or a journal still serves
  versions below a floor. It would also end every watch after the usual recovery, which loses nothing. So the gap is an
  explicit interval.
- **The interval starts at the last version known as committed**, not at the version before the jump. The retained log can end
  with an uncommitted entry that the abandoned history had replaced, and then both histories have assigned its version.
- **The leader jumps, not the command.** A commit between the election and a jump by `cluster recover` would reuse a
  version, and the command can be killed. Every voter stores the recovery before the election, so a leader refuses commits,
  read rounds and outcome lookups until the map has the gap.
- **A gateway learns versions before maps.** Each position and watermark therefore has the end of the last gap. A version at or above
  it takes the usual path. A lower one waits for the map.
- **Upload handles** have no version, but a recovery sets log time back, which could revive a lease whose chunks were
  collected. Their signature now covers the set of recoveries. It already covered the cluster id.

A cluster without a gap sends no additional byte, and pays a few comparisons and atomic loads. After a jump, each absolute
version in a message takes 6 to 8 bytes instead of at most 5. Neither was timed.

## Chosen ids

A chosen transaction id or idempotency key without a snapshot names no history. [Its outcome is in the backup](ids-across-restores.md).

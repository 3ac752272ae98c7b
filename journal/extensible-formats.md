# Extensible fields, and the time and principal of a commit

Descriptors and records had used all eight flag bits, and each decoder demanded one format version. History needs
each commit's time and principal, and erasure coding and encryption will need per-object data.

## Where fields go

| Option | Cost | Result |
|---|---|---|
| A new format version with fields in the header | 1 byte for each value | Rejected. Packed listings send descriptor headers to clients, and those of 0.4.0 refuse another version. Stripping the fields would break the tails from which a replica seals descriptors |
| Protocol buffers | Not built | Rejected. It needs a migration of every stored descriptor, and has no required extensions |
| Tagged fields after the fixed part | Nothing without fields; 2 bytes for each, and 1 more in a descriptor | Chosen. Every earlier encoding is a value without fields |

An even tag is optional and is preserved; an odd tag is required, like a critical chunk of PNG. A voter stops at an unknown
required field of a record. Treating it as malformed would abort a transaction that newer voters commit. A descriptor's header
stays readable whatever its fields, so a listing works and only a read of the body fails.

## The principal

| Option | Bytes for each commit | Result |
|---|---|---|
| In the record | 6 for root or 22 for a token, in the log and again in the feed | Rejected: the leader's link is the scarcest, and voters do not need it |
| An index into the map's tokens | About 3 | Rejected: the map forgets revoked tokens, and a restore renumbers them, while history outlives both |
| In the bundle | 6 or 22, of about 1,000 | Chosen. The bundle's hash covers it, and the journal stores bundles as they are. No allocation |

## The time

The leader writes its Unix time into each entry: 6 bytes for each entry. The feed repeats it for each commit (6 bytes), and the journal
stores differences (usually 1 byte). The certifier takes the maximum with the previous time, so all voters agree and no time decreases.

- Log time alone stops during outages, so it maps to no date. Gateways' change times are not ordered by version.
- A maximum alone lets one leader whose clock is a year ahead fix the time for a year. So a leader whose clock differs from the
  voters' median by over 1 s uses the median. A new process waits up to 0.5 s for its first samples.
- The median alone is early by half a round trip, so a write after `time.Now()` on the same machine could get an earlier time.
- After a backward step of most clocks, a maximum gives all commits one time until the clocks return. Commit time then advances at a sixteenth
  of log time. Doing that for every small difference would move the time ahead whenever two proposals are reordered, so it starts at 2 s.

If most voters, or a sole one, step far ahead and then back, commit times stay ahead. Non-decreasing times allow nothing else.

## A wrong guess

The journal's list of commits marks its new layout with a commit count of 0 and a mutation count of 1. Recovery read only the
first count to skip empty blocks, so after a restart a watch silently missed every stored commit. The journal's model test and the new
test of watch events both failed before the change was merged. The models now compare times and fields too.

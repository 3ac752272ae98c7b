# Retained objects were unreadable by time or version id after a recovery

Found by a model-made tester. `cluster recover` ran after a crash under load. For each file that one of the last commits had replaced, `get --at TIME` and GetObject with the old version id failed for good.

**Cause.** Both resolve to the version before the next write. The recovery keeps the last commits of the newest log but [refuses their versions](../version-gaps.md), since the dropped history may have assigned them too.

**Fix.** Those states have aliases: the version n below the end of the gap names the state n commits before it. No other history uses those numbers. `ResolveTime` and `last_version` return aliases.
Reads, pins, reverts, copies of versions, `changes` and `audit` resolve them, and the refusal of the original version names its alias. Everything else, such as a watch or a commit's snapshot, refuses both.

The refused interval is also narrower: an entry that a quorum of the answering voters got from the leader that created it cannot have been replaced (`findQuorumPosition`). An idle cluster so refuses no commit.

| Option | Verdict |
|---|---|
| Accept the interval once the shards have applied it | Rejected. A caller with a dropped commit's version would read another commit (`TestRecoveryRefusesAVersionThatBothHistoriesHaveAssigned`) |
| Lower a derived version to `last_shared` | Rejected. It has no answer for a range with two writes in the interval |
| A request field that vouches for the version | Rejected. Every client and the S3 gateway would have to carry it |

**What remains.** After `cluster recover`, the acknowledged versions of the last commits can still be refused, and the caller must use the alias. No rule can tell them from dropped ones.
A restored cluster accepts them directly, because its rows have those versions.

**Cost.** No format changes. A node of 0.5.0 refuses an alias.

**Tests.** `TestHistoryAroundTheCommitsThatARecoveryKeptIsReadableAndRestored`, `TestVersionAliases` and `TestReturnKeepsTheVersionOfTheLastCommit`.
The reproduction script `past-unreadable-after-recover` still showed the bug with only the narrower interval (4 files), and passes with the aliases.

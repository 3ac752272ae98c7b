# A return without a voter assigned lost versions again

Found by a model-made tester. After `cluster resume` or an automatic return beside an old image, the next commits got the versions of the lost ones. A storage node that started late kept
its own commits at those versions and skipped the new ones. Two nodes then gave two listings at one version, under a healthy status.

**Cause.** The voters compared their log with the other nodes once, before the election. Unlike `cluster recover`, that path made no version gap, and nothing checked a later node.

## Fix

A return without a lost voter is now a forced recovery, called a resumption. The members adopt it, which changes their cluster id. After 5.5 s the voters commit to it, and only then may they pass
the recovery rule without the lost ones (`ConfirmLostVoters`, with the fenced position). The leader adds a version gap. A late node with a lost commit reaches no peer until it has rewound.

For the automatic return, the recovering voter with the lowest id runs the same steps. The others take turns every 12 s. A retry in one process reuses its recovery, so it adds no gap.

| Option | Verdict |
|---|---|
| Compare a late replica with the term and version of the restart mark | Rejected on paper. The lost history may have had higher terms, and its maps, joins and revocations need the same treatment |
| A gap without the change of the cluster id | Rejected on paper. Every path that serves or applies would need its own check, and the late node's newer map would still stop the cluster |
| Make `resume` the same as `recover` | Rejected. With a dead voter, every tenant's token would be suspended |

## The versions of the last kept commits

The newest remaining log may end with entries that no other remaining voter has. Either the lost voter had them and they were acknowledged, or an old image hides a later leader that replaced them.
The files are the same in both cases. The first form of the fix refused those versions, as `cluster recover` does. A model-made tester then showed a regression within f: after a truthful `resume`, acknowledged versions were refused for good.

So a resumption accepts them, and `last_proven` keeps the stricter bound for rewinds. **This leaves a case open:** `resume` beside an old image, with a deposed leader's uncommitted tail as the newest log.
Those entries take lost versions, and a read there answers from the new history, as in 0.5.0. The automatic return needs two old images for it. `cluster recover` refuses those versions.

The client's version is all that a read presents, so the two cases can only be separated if no two terms assign one version. A prototype did that: each new term skipped 2^20 versions, and a resumption refused the skipped ones.
The expected failure then passed 3 of 3 runs, and so did `TestReturnKeepsTheVersionOfTheLastCommit`. It was not kept. Versions would no longer be consecutive across any election, which the history checker demands (`dense_versions`):
the skip alone failed 17 tests of the membership and healing suites. Lags, the feed floor and aliases count commits by subtracting versions, and the skip must exceed a bound on a leader's uncommitted transactions, which does not exist yet.

| Other option | Verdict |
|---|---|
| Refuse `cluster resume` if the newest log has an unproven tail | Rejected on paper. Under load it nearly always has, and `cluster recover` then refuses acknowledged versions within f |
| Refuse those versions until every member has rejoined or is retired | Rejected on paper. It does the same beside a dead voter, and an empty disk ends the wait without evidence |

## Wrong guesses

- A voter that remembered a stopped node with later commits refused to continue after the resumption was in force, which then kept out the voter with those commits. The plan now asks the voters for that memory first.
- A leader of 0.5.0 takes a resumption for a recovery and suspends the tokens, as a model-made tester found. Any node of this release now ends such a suspension.
  A voter of this release refuses the unfenced confirmation of a 0.5.0 node with `unavailable`, so that the client tries another node. Voters of 0.5.0 still return by their own rule.

## Cost

The return takes 5.5 s longer. The indexes are rebuilt, uploads must start again, and each return uses one of about 250 full-width gaps. A returning voter with unretained entries makes a [`dropped-history-*` directory](bug-SEC21-H44-copy-of-an-uncommitted-tail.md).
No new field needs a cluster version, but a leader of 0.5.0 [records another gap](bug-W55-mixed-resume-refuses-versions.md).

## Evidence

The model now has versions, gaps and old images beside a lost voter. With three voters, three terms and one restart, it assigns a version twice in 13 steps without the gap, and never with it (191,460 states).
It has no uncommitted entry that takes a version, so it does not cover the open case. `TestKnownIssueResumeBesideAnOldImageAcceptsAVersionOfAStaleTail` does.

`TestReturnWithoutAVoterFencesLostCommits` shows both listings without the fix, for `resume` and for five voters. See also `TestReturnKeepsTheVersionOfTheLastCommit` and `TestRecoveryRefusesAVersionThatBothHistoriesHaveAssigned`.
The reproduction scripts `resume-beside-old-image-reuses-version` and `late-replica-skips-new-commits` pass. In the second the voters now wait, so only the test above reaches the late replica.

# W36: `--at` selected a wrong state

**Found by** model-made testers. The last row is a later find.

| Trigger | Cause | Fix |
|---|---|---|
| A lost segment | Only the latest state was checked for a hole | Unless the log has a later commit, the end of the chain is checked: against later segments, and the log's position in the next manifest. A damaged next manifest is an error too |
| Commits of 0.4.0 | Their time 0 counted as early | It counts as unknown. A new segment of them has the time of its saving |
| A resumed snapshot | It got the time of the resumption | The checkpoint has the time |
| A version that a forced recovery dropped | Each version inside a segment counted as saved | One inside a jump is refused |

**Remains.** Nothing shows the loss of the last segments of a log. `--verify` prints the version and the time that it found.

**Cost.** The checkpoint has a new format. Neither this release nor 0.5.0 resumes at the version in the other's; both continue at the latest one, with the saved bodies.

**Tests.** `TestTimeSelectsNoEarlierStateAfterTheLossOfAFile`, `TestTimeSelectsNoEarlierSnapshotThanADamagedOne`, `TestTimeSelectsNoCommitOfUnknownTime`, `TestResumedSnapshotKeepsItsTime`,
`TestVersionWithinAJumpOfTheLogIsRefused`. The reproduction scripts `restore-at-time-ignores-lost-segment`, `restore-at-time-selects-later-state-after-upgrade`
(also `--before-upgrade`), `resumed-snapshot-has-time-of-resumption` and `restore-at-dropped-version` pass.

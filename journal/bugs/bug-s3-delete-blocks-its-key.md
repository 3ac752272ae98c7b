# An S3 delete retried for 30 s and blocked its key

A model-made test of the clients found two causes.

- After a stall, a delete with a false condition wrote nothing, so no commit validated it. It repeated until no other commit arrived. It now returns its failure without the check for a stall
  (`TestStalledDeleteWithAFalseConditionEndsDuringOtherCommits`).
- A delete depends on another key, which proves that the bucket needs no marker. If others kept writing that key, it lost every conflict. Once the key has changed, it now lists the bucket
  instead, which takes a turn (`TestDeleteStopsDependingOnAWitnessThatIsRewritten`).

**Regression.** A model-made tester found that a delete whose witness was rewritten released the lock of its key and restarted its stall timer, and so removed a later, acknowledged put.
It now switches to the listing under the same lock, outside any write group. `TestDeleteKeepsItsKeyLockWhenItsWitnessIsRewritten` shows it.

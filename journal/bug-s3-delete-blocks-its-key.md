# An S3 delete retried for 30 s and blocked its key

A model-made test of the clients found two causes.

- After a stall, a delete with a false condition wrote nothing, so no commit validated it. It repeated until no other commit arrived. It now returns its failure without the check for a stall
  (`TestStalledDeleteWithAFalseConditionEndsDuringOtherCommits`).
- A delete depends on another key, which proves that the bucket needs no marker. If others kept writing that key, it lost every conflict. Once the key has changed, it now lists the bucket
  instead, which takes a turn (`TestDeleteStopsDependingOnAWitnessThatIsRewritten`).

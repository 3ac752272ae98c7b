# W161: a retention of a versioned bucket keeps history from before the versioning

**Found by** a model-made reading of [L96's fix](bug-L96-nested-retention-inherits-nothing.md). **Not fixed.** A bucket under a retention of 5 minutes gets versioning, and then a retention of its own of 1 minute.
The objects that were replaced before the versioning, and had not yet expired, then last as long as its noncurrent versions, by default 100 years. Nothing is lost, and a purge erases them. Only the simulator has shown it.

**Cause.** The bucket's versioning and its retention are one rule, with one horizon and the longer of both durations. The retention takes over the enclosing horizon, and the versioning's duration then applies to it.

| Option | Against |
|---|---|
| A versioned bucket's retention takes over nothing | That is L96: the removal of the enclosing retention erases what the bucket's should keep |
| It takes over only its own duration of history | That part still lasts 100 years |
| A horizon for each of the two durations | It changes the stored rules, their transfer and the backup format, and an error there erases history. It was not built |

**Test.** `TestKnownIssueRetentionOfAVersionedBucketKeepsEarlierHistoryForItsLifecycle`.

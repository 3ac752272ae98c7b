# W161: a retention of a versioned bucket keeps history from before the versioning

**Found by** a model-made reading of [L96's fix](bug-L96-nested-retention-inherits-nothing.md). A bucket under a retention of 5 minutes gets versioning, and then a retention of its own of 1 minute.
The objects that were replaced before the versioning, and had not yet expired, then last as long as its noncurrent versions, by default 100 years. Nothing is lost, and a purge erases them. Only the simulator has shown it.

**Cause.** The bucket's versioning and its retention are one rule, with one horizon and the longer of both durations. The retention takes over the enclosing horizon, and the versioning's duration then applies to it.

| Option | Against |
|---|---|
| A versioned bucket's retention takes over nothing | That is L96: the removal of the enclosing retention erases what the bucket's should keep |
| It takes over only its own duration of history | That part still lasts 100 years |
| Refuse that `retention set` | It misses a retention that precedes the versioning, which has the same effect, and blocks a legal hold for the enclosing duration |
| A background purge of that part | A job that erases on an inferred decision, and overrides nested retentions |
| A second rule for the prefix | Every lookup, transfer and backup assumes one |

**Fix.** The earlier history is the oldest, so one horizon suffices. The rule stores the time at which the versioning began, and the horizon advances by the administrators' duration until it reaches that time.
A change of that duration moves the horizon without a former duration, so a sweep that is running then erases nothing under the rule. A longer one can make rows readable again that no sweep had reached.

Replicas must agree on the horizon: otherwise a revert could copy a row from one whose chunks the others have released. So only a commit with a marker of cluster version 7 stores the time.

**Buckets that were versioned earlier**, or restored from an earlier backup, have the version of their start and no time. But any time between the last row before that version and the first one after it has the same effect.
Every 5 minutes the leader looks for such rules, reads those two times, and commits one. That costs one pass over each such bucket's rows.

| Time to supply | Against |
|---|---|
| That of the finalization, with a horizon by version | A time before the start would resolve to a later state, since the horizon's time stays behind |
| That of the first versioned write | The times between the start and that write would be refused |
| 1 ms after the last earlier row | With a commit time that stands still, it expires versioned writes |
| **The lower of the last two** | Earlier rows of the same millisecond as a versioned one stay |

A rule whose start version is that of a restore's own commit gets no time, since its versioned rows would count as earlier.

**Tests.** `TestVersioningExtendsNoEarlierHistory`, `TestRestoreKeepsTheStartOfTheVersioning`, `TestChangeOfARetentionStopsTheRunningSweepOfHistoryBeforeTheVersioning`, `TestVersioningFromBeforeTheUpgradeExtendsNoEarlierHistory` and `TestSuppliedStartTimeExpiresNoVersionedWriteOfTheSameTime`.

# An ended restore fence hid retained versions, and backups dropped them

An ended fence refused every read at its versions, so that nobody would take a partial copy for the whole. But an object that a restore
wrote has such a version, and one that it replaced is read just before that write. So `get --at` refused a version that `versions` listed,
and S3 could not get a replaced version. Worse, each later backup took the refusal for an expiry, omitted the body, and succeeded.

| Option | Verdict |
|---|---|
| Backups ignore fences | They could then save an unfinished restore, and the other readers would still fail |
| List the fence's first or last version instead | The number would differ from the object's version and from its S3 id |
| Answer a get that finds its objects | Chosen. Only an absence or a listing can mislead a mirror |

A revert of one key first reads its source, because an absent source deletes the key. The fence's first version precedes the restore's
writes, and is readable again. A time before the restore resolves to it, if the range has no write in between.

The versions of one key can be scanned there too, which S3 does for a restored promotion. S3 also listed such a promotion beside its
original, if that was older than the history and so had been renumbered. It now matches the two by body and change time.

The first tests used the restore's own client, which ignores fences.

Tests: `TestEachListedVersionIsReadableAfterARestore`, `TestVersionsThatARestoreReplacedStayReadableAndAreBackedUp`.

# A retirement before its rotation reported success

**Found by** a model-made test on real processes, before any release had the command.

`cluster rotate-key --retire` must be safe to repeat, so it succeeded whenever no rotation was in progress. After a refused or skipped rotation it
told the operator to delete the key that was still active. That key kept root access, and a restarted node could not rejoin.

It now refuses if no key was ever retired, or if a key file ends with a key that is neither active nor retired. It checks again after one second, since key
files reach the leader by heartbeats. Refusing every repetition was rejected: a lost reply would then look like a failure.

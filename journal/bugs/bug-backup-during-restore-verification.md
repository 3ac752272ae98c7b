# A backup during a restore's verification saved an empty version

Suspected in a model-made review, and reproduced by `TestBackupIsRefusedWhileARestoreInPlaceVerifies`.

A restore verifies the whole backup before it puts its marker key. During that time, a scheduled update of the same directory from the emptied
cluster succeeded. If the restore was then interrupted before its marker, its next run would select that empty latest version.

An update now refuses an empty cluster while the directory has the hold file of a restore into that cluster. The restore creates that file before it verifies.
Putting the marker first was rejected, because a damaged backup must leave the cluster unchanged. The file of an abandoned restore does not
block the backup of a cluster with objects. A backup of the emptied cluster while no restore holds a version is still a legal empty version.
The cost is one listing of the directory.

# A key dependency inside a read range missed a recursive delete

A model-made test of the clients found it. A node recognizes `WithKeyDependency` and `DependOnDestination` by a range of one key, which the Go client merged into a listed range around it.
The write then committed after the delete of its folder. The client now also sends such a range separately, which enlarges the request but not its count of reads.

`TestKeyDependencyInsideAReadRangeConflictsWithARecursiveDelete` failed before.

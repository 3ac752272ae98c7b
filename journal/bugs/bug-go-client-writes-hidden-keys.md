# The Go client and HTTP DELETE wrote hidden keys

A model-made tester suspected it. The manual says that a key which is not UTF-8 gets `invalid_argument`. The Go client accepted those with the prefix of hidden keys,
because Quire's tools use the same client. Such an object is in no listing or backup, and such a delete can remove a record of the S3 gateway.

Only a client that an internal package connects may now write them. Reads are still answered. `TestProgramsCannotWriteHiddenKeys` failed before, and `TestNoBodyOrTrailerIsIgnored` has the `DELETE`.

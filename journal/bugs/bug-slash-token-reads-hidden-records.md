# A token with the prefix `/` reached other tenants' date records

Found by a model-made test of the clients. Such a token listed the S3 gateway's date records, which name other tenants' keys, and could overwrite them.

Every token also covers its prefix among the hidden keys, for S3 uploads. The shared records are under the hidden prefix `/`, since no bucket has an empty name.
A prefix that starts with `/` now covers no hidden key, and needs none. Moving the records was rejected: backups already have them.

`TestNoPrefixCoversTheSharedHiddenRecords` shows it. The fix costs nothing.

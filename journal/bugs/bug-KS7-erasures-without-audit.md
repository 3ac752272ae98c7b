# KS7: a bucket's token destroyed history without an audit record

**Found by** a model-made reading of the manual, which admitted it. A token could delete S3 versions and shorten the lifecycle, and neither `audit` nor `audit --admin` showed who had.

**Cause.** Both are ordinary commits. An erasure stores no principal, and hidden keys have no history.

**Fix.** The node runs a commit that erases a version or writes a versioning rule like an [administrative call](../audit-log.md): its intent is durable first. That covers every protocol. The record has
the bucket and the new duration. A successful erasure's record also stands for that principal's erasures in those buckets during up to a minute.
A tester then got 500 records from 500 puts that a quota refused. After a failure, one `outcome_unknown` record now precedes all retries of that minute, and a success among them gets its own. The first version omitted the former, and a kill then hid an erasure.

**Rejected.** A record for each erasure: every put into a suspended bucket would take three commits, and leave a record for 400 days. Naming the keys: no purge erases the audit log.
Taking the two rights from the token: S3's tools need them, and `retention set` already withholds them.

**Cost.** Two more commits for each change of a versioned bucket's settings, and once a minute for each erasing token and node. The log does not say which versions were erased.

**Test.** `TestErasuresAndLifecycleChangesHaveAuditRecords`. The tester's script ran on real processes.

# A neighbour's terms can time out a prefix query

**Found by** a model-made reading of the code. **Open.**

A query such as `inv*` visits every term of the partition with that prefix, also those outside its scope. Tens of millions of them reach the timeout, and the search fails with `too_large`.
No answer is wrong, and a longer prefix avoids it. A fix needs dictionaries for each tenant or a map from documents to terms, which is a new segment format. It was not attempted.

`TestKnownIssueTermsOutsideTheScopeTimeOutAPrefix` shows it with a deadline that counts work.

Partitions that stayed `comparing` while members were down ([fleet.md](fleet.md)) did not show in `TestComparisonEndsWhileAMemberIsDown`, with one of three members down. A partition keeps that state while a body is unreadable, but now answers for all scopes without that body.

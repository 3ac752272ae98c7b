# CI10 and CI11: two intermittent test failures

| Id | Failure | Cause | Fix |
|---|---|---|---|
| CI10 | The race detector failed `TestGatewayServesANewClusterDespiteALeaderlessSurvivor` in a full run of CI | Index builders now measure the heap often, and read the ballast while an S3 gateway in the same process allocated it. No released program runs both | The ballast is behind an atomic pointer |
| CI11 | `TestVersionWritesConflictWithErasuresAndNewRetentions` got `permission_denied` instead of `conflict`, in 28 of about 6,000 runs under load | Its setup needs a plan that sees no retention, and did not wait until the replica had applied the removal. Both replies refuse the erasure | The setup reads the retentions first. The assertion is unchanged, and 4,800 runs passed. A second model-made reader found it as strict |

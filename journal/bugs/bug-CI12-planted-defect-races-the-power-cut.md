# CI12: a planted defect was sometimes not caught

**Found by** a full run of CI: with `acknowledge_before_bundle_sync` planted, `TestPowerLossAtAcknowledgement` passed.

**Cause.** The defect ran the sync in a goroutine, which raced the test's power cut and could win in all 12 rounds: in 1 of 40 further runs. With a delay of 1 ms, 1 of 150 runs still lacked the symptom.

**Fix.** The defect omits the sync, and 200 of 200 runs catch it. The fault test and the product are unchanged.

**Restored.** An independent reader judged that weaker, since CI no longer showed that a test catches a sync that is merely late. `TestStalledBundleSyncAcknowledgesNothingEarly` stalls the syncs of a single node's bundle log,
so nothing races. The former defect is back as `acknowledge_during_bundle_sync`, and that test caught it in 200 of 200 runs.

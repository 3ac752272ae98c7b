# CI12: a planted defect was sometimes not caught

**Found by** a full run of CI: with `acknowledge_before_bundle_sync` planted, `TestPowerLossAtAcknowledgement` passed.

**Cause.** The defect ran the sync in a goroutine, which raced the test's power cut and could win in all 12 rounds: in 1 of 40 further runs. With a delay of 1 ms, 1 of 150 runs still lacked the symptom.

**Fix.** The defect omits the sync, and 200 of 200 runs catch it. The fault test and the product are unchanged.

**Cost.** That defect is coarser, so CI no longer shows that the test catches a sync that is merely late. It did so in 39 of 40 runs. Nobody else has checked this change.

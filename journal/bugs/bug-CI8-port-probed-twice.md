# CI8: a test probed its ports twice

**Found by** a run of CI under the race detector: `TestResumeAsksBeforeItActs` failed at once with "address already in use".

**Cause**, by reading. `startOwnCluster` searched for free ports, and `devcluster.Start` probed them again microseconds later. A parallel test's fork keeps the first probe's socket
open until its exec. `resolveLayout` probes only once for that reason.

**Fix.** The test lets `Start` choose the ports. Another process can still take a port between its probe and the node's start. That may explain one earlier failure of
`TestDevStatesTheFaultToleranceAbove9Nodes` on a machine with many other clusters.

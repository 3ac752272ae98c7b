# An index recovery kept asking a node with a stalled disk

**Found by** one failure of `TestStalledNodeBlocksNoDrain`, whose drain did not end within 90 s.

**Cause.** The stalled node still listed its generation. After the handover's timeout of 30 s, the new builder tried that source four times, for 10 s each.

**Fix.** After one timed-out read, a recovery skips that node, and uses another source or rebuilds.

**Cost.** A source that is merely that slow once may cause a rebuild.

**Test.** `TestRecoverySkipsASourceWhoseReadTimedOut` failed before.

# A Go client's late write passed its own newer write

**Found by** a model-made test with a delaying proxy. After `ErrOutcomeUnknown`, a late `CopyPrefix` replaced the same client's acknowledged put, and a late create or move appeared under a prefix that the client had deleted.

**Cause.** The client resolved only blind writes before its next write, and trusted the read set for the others. But a read of the key `dst/` does not cover that prefix, and a recursive delete does not write an absent key.

**Fix.** It remembers every key and destination of an undecided `Transact`, without exemptions.

**Cost.** One more call before the next write of those keys, which is refused while that call fails.

**Test.** `TestUnknownWriteOfAKeyThatWasReadIsResolvedBeforeANewerWrite`.

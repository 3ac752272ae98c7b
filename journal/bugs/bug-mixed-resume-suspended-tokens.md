# `cluster resume` suspended all tokens during an upgrade

Found by a model-made tester, in the first form of [the fence](bug-L38-versions-assigned-twice.md). No release had it. With mixed releases, a leader of 0.5.0 suspended every token after a resumption.
The command was also refused whenever a node of 0.5.0 received it.

**Cause.** That release ignores `is_resumption`, and confirms lost voters without a fence.

**Fix.** Any node of this release confirms the tokens if only resumptions suspend them, which also covers the automatic return. The refusal is now `unavailable`, so the client tries another node.
Fencing only at cluster version 6 was rejected, because versions would be reused until `finalize-upgrade`.

**Cost.** Under such a leader, tokens get `unavailable` for about a second.

**Test.** `TestOnlyTheSuspensionOfAResumptionEndsByItself` covers the condition only. The tester's script passed in 9 of 9 runs on three nodes, five of them with a leader of 0.5.0. Five mixed voters were not run again.

# A batched revert only creates keys

**Problem.** A model-made tester interrupted a batched revert in place, and let its version expire. Of 40,000 swapped and edited documents, 17,092 had neither body
([L97](bugs/bug-L97-stopped-revert-loses-moved-objects.md)). It could also stop for good at a quota ([W29](bugs/bug-W29-batched-revert-at-quota.md)) or at an erased version ([W164](bugs/bug-W164-batched-revert-around-a-purge.md)).
Each round of patches gave a new find. L97's entry proves why: for a cycle of edited moves that exceeds one commit, no order of batches leaves every object a key.

| Option | Result |
|---|---|
| Order the batches (release 0.6.0) | Eight passes and 400 lines, with eight known issues |
| Hold the version until the revert ends | A purge still ends it, and an abandoned revert fills the disks (L97) |
| Accept a revert in place that fits one batch | The atomic revert already takes ten times as many keys. A script would fail on the day that its directory is large |
| Let the CLI run the three safe steps | A repetition must know its step: a second delete would remove the restored objects. That needs a stored record, and a way to list and abandon it. Not built |
| **Refuse it in place** | Chosen |

The copy of the first step holds the old state as ordinary objects, so the later steps need neither the version nor a pin. A quota or an erased version can stop only that step, which leaves the directory unchanged.

A batch with `overwrite` is refused too, since a destination inside the source makes it a revert in place. One function decides for the server and the Go client, so a node of 0.6.0 gets no such request from a new client.
An old client's revert stops at the first batch that reaches a new node, so the changelog says to finish it before the upgrade.

**Cost.** Three commands, room in the quota for the copy, and a time in which the directory is empty or partial. A token for exactly that directory has no prefix outside it, and reverts subdirectories.

**Tests.** `TestBatchedRevertThatCanReplaceAnObjectIsRefused`; `TestInterruptedStepsOfALargeRevertLoseNoObject` stops the copy at a quota, lets the version expire, and cuts the power after each batch of the other steps.

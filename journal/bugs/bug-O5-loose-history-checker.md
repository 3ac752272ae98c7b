# The history checker was looser than the manual

**Found by** a model-made reading of the code. These gaps could hide a bug of the search from the fault tests.

| Gap | Fix | Test |
|---|---|---|
| Any `snapshot_too_old` on a later search page was accepted | It needs an expired version, a page that took 5 s, or over 64 MiB of text in the scope. The start of the failed page is recorded, so that a client's pause excuses nothing | `TestEarlyExpiryOfAPageTokenFails` |
| `unindexed` was neither recorded nor checked | Each page must count the scope's objects that are not text | `TestDoctoredSearchOrWatchFails` |
| The load had no documents | A quarter of its text bodies are HTML. Their length selects them, so the random draws of each seed are unchanged | The fault tests |

The load has no PDF files, and no documents that are damaged or partly indexed. CI still skips the full model of the voters.
The same reading found no test under a hard memory limit. That is `TestRandomlyCombinedLoadsEndNoProcess`.

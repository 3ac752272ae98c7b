# L65: the console's restore lost the current version without a warning

Found by a model-made tester in a browser. The retention was removed while the Versions card was open. A restore then replaced the current body, which nothing retained.

**Cause.** The page read the retentions once, for a notice below the list. The question before a restore did not depend on them.

**Fix.** The question is computed from the retentions at the click on Restore, and again at Confirm. If it has changed, the console asks the new one. If the lookup fails, nothing is restored.
A dependency of the commit on the retention was rejected: a removal just after the commit erases the replaced version as well.

**Cost.** Two more calls for each restore.

**Test.** `browsertest/history.test.js`, "warns before a restore...", in Chromium. It failed before the fix. The bug has no reproduction script.

# W46: the console restored an older body than the last deleted one

Found by a model-made tester in a browser. While Deleted was open, the file was created and deleted again. Restore brought back the body from before the first delete.

**Cause.** The check for a change compared the current object with the expected one, and both were absent.

**Fix.** After its read, a restore of an absent key checks that the newest entry of its history is the delete that the page shows. That costs one call.

**Test.** `browsertest/history.test.js`, "a restore does not overwrite a write that the page has not shown", in Chromium. The bug has no reproduction script.

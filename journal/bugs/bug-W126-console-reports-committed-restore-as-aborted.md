# W126: the console reported a committed restore as aborted

Found by a model-made tester, with Chromium behind a proxy that dropped one response. Release 0.5.0 has it too.

**Cause.** The console's `Commit` had no id. The browser resent it, since its reused connection had closed, and the second transaction conflicted with the first.

**Fix.** The request has an id of the generated form, so a resend gets the first outcome. It is the console's only write.

**Test.** "a restore whose request is sent twice reports its commit" in `browsertest/history.test.js` fails without the id. The tester's script passes.

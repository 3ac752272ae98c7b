# W162: the console looked for a key's last object in one page of versions

**Found by** a model-made reading. If that page had only deletes, or ended at its limit of erased writes, the console listed a bucket's marker as a deleted object. By reading, it also refused to restore an object whose newest version was erased.

**Fix.** `findLastObject` follows `next_cursors`. No cost.

**Test.** "lists no bucket marker whose last object follows a page of deletes" in `history.test.js` fails without the fix. It runs Chromium against a real node, and lowers the limit of each request to 1.

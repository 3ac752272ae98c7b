# An empty retention table lost its undo log

A model-made review found it in the code of [KL11's fix](bug-KL11-rewind-keeps-dropped-retentions.md). Only a unit test has shown it.

**Cause.** `Table.Encode` returned nil for a table without rules, purges, erasures or an import, even if it had undo records. A sweep forgets a removed rule once the ranges under it have passed the removal,
while a pin on another range keeps the record. A rewind after a restart or a transfer of the table then did not restore that rule.

**Fix.** A table with undo records is not empty. The format is unchanged, and a checkpoint keeps those records until they are trimmed.

**Test.** `TestEncodeKeepsTheUndoLogOfAnEmptyTable` fails without the fix.

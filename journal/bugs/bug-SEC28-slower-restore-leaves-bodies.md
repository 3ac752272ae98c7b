# SEC28: a slower run of a whole restore left replaced bodies under hidden keys

**Found by** a model-made tester, by reading. With two real processes, one of them paused, 999 replaced bodies stayed under the staging prefix after the restore had ended. No purge or retention covers those keys.

**Cause.** A run staged bodies while the marker existed. The faster run had deleted the staged ones before it changed the marker.

**Fix.** Each transaction that stages a body reads the key of the history import, and fails without it. The faster run deletes that key before the staged bodies.

**Remains.** Nothing removes the bodies that an earlier restore has left, except another whole restore.

**Test.** `TestSlowerWholeRunStagesNoBodyAfterTheImport`. On real processes the slower run now stops, and no body stays.

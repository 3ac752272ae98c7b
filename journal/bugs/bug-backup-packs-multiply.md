# Each update of a backup added a pack for each full pack that it inserted into

**Found by** a model-made test of the operator's tools, as a lead: 40 updates of 50 inserts took 10,000 objects from 12 to 401 packs, with `--keep 1`.

**Cause.** An overflowing pack was cut at its limit. It stayed full, and the remainder became a pack whose boundary later updates keep. So the files, and the memory for them, tended to one for each inserted object.

**Fix.** A saved pack that overflows is cut in the middle. Existing small packs are not merged.

**Cost.** Packs may be half full.

**Test.** `TestInsertsIntoAFullPackDoNotEachAddAPack` fails without the fix.

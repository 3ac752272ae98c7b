# A drain during PDF uploads failed searches with a minimum version

**Found by** a model-made test of search. 49 of 300 searches, each for its own upload with a wait of 3 s, got `index_unavailable`.

**Cause.** A successor counted as current while it lacked only queued documents. Its predecessor was dropped before the new node had compiled PDFium, which takes about 5 s.

**Fix.** A predecessor reports in its handover that documents are arriving. The successor is then not current until it has kept up with them once, or for 15 s.
Compiling PDFium on every node in advance was rejected, since it takes over 300 MiB.

**Cost.** A split or move during or just after an import takes up to 15 s longer, and both builders extract meanwhile.

**Test.** `TestDrainKeepsThePredecessorUntilTheSuccessorIndexesDocuments` failed before. The reproduction script `lead_drain_cold_extractor.py` passes.

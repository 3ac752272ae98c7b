# Intact objects counted as damaged after the segment of a lost body was deleted

**Found by** a model-made test of recent index fixes. `cluster remove --force` lost a body, and the text segment files were deleted while the nodes were stopped.
Objects that were then stored with that content had no hits and counted as `damaged`.

**Cause.** The [fix for lost duplicates](bug-index-4-lost-duplicate-differs-after-rebuild.md) derived the id of a lost document with an XOR. Without its segment the document
was detached a second time, which restored the real id. Later keys were bound to it.

**Fix.** One bit of a content id marks it as lost. Real ids never have it, so the derivation is idempotent and cannot give a real id.
Overwriting four bytes with a constant would have kept the format, but one content in 2^32 would have been its own lost id.

**Cost.** A content id has 127 bits of the hash. The content table has format 6, so older indexes are rebuilt, as the new segment format already required.

**Tests.** `TestDetachedDocumentKeepsItsLostIDAfterItsSegmentIsDeleted` failed before. The reproduction script `watch-1-stored-body-stays-damaged` passes.

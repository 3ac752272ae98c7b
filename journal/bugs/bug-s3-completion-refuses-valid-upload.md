# A completion refused an upload whose parts were accepted

A model-made test of the clients found two causes.

- The gateway derived a full-object checksum only from those of the parts. If they lack it, it now hashes the bytes during the assembly (`TestCompletionVerifiesAChecksumThatItsPartsLack`).
- Headers just below 8 KiB left no room for the metadata that the completion adds. The creation now reserves 300 bytes, and so refuses some headers that had fitted (`TestUploadWithLargeHeadersIsRefusedOnlyAtItsCreation`).

The same test showed that plain HTTP ignored `X-Amz-Checksum-`, `X-Checksum-` and `X-Goog-Hash` headers. They now get 400 (`TestNoBodyOrTrailerIsIgnored`).

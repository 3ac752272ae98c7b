# One S3 folder marker made export write nothing

An earlier model-made check had recorded this. A key that ends with `/` has an empty path segment, so the first pass refused the
whole export. An empty object with such a key now becomes a directory, and counts as exported. One with a body is still refused,
because its bytes would be lost.

`TestExportTurnsFolderMarkersIntoDirectories` shows it, and the reproduction script `folder-marker-blocks-export` passes. It costs nothing.

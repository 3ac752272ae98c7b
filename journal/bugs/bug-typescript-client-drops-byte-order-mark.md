# The TypeScript client removed a leading U+FEFF from keys

A model-made test stored a key and a metadata value that begin with U+FEFF, as the first cell of a CSV file can. With `@bufbuild/protobuf` 2.10.2,
listings, watches and metadata returned them without it, so the listed key was another key. The manifest allowed that version,
but the conformance suite ran only on the locked 2.17.0, which is correct.

The range now starts at 2.17.0; the versions between the two were not tested. `scripts/check-clients.sh` installs the lowest version of the range
instead of the locked one. Replacing the runtime's decoder was rejected, because that setting is global to the user's process.

The conformance test `LeadingByteOrderMark` runs for every client, and fails for TypeScript with the old range.

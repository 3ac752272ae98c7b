// Package segment implements immutable inverted indexes with positions over a set of documents.
//
// A document is one text body with a caller-assigned id. Inside a segment it is addressed by its
// ordinal, the rank of its id. A segment is held in memory or in a file; the body is the same:
//
//	file        body, metadata, footer
//	body        for each block of 32 terms: the terms' postings, an optional forward table, an optional
//	            summary, the dictionary block; the last forward table may follow all blocks
//	postings    positions of all documents, document list, skip table
//	positions   varint deltas from 0, the first token being position 1; a delta of 0 resets the
//	            position to 0, so that the parts of a spilled document can be concatenated
//	list entry  varint(ordinal delta<<2 | kind); kind 1 to 3: one position of that many bytes;
//	            kind 0: varint(frequency) and varint(position bytes - frequency) follow
//	skip table  for each list block of 128 entries but the first: the preceding ordinal (4 bytes),
//	            the offset in the list (4) and the offset in the positions (8)
//	summary     the ordinals that have a term in the group of 8 blocks that ends here, as runs within
//	            aligned words of 64: varint(gap<<1 | 1 if the run exceeds one ordinal), and then its length
//	forward     sorted pairs of an ordinal and a block with one of its terms: the headers of all pages,
//	            and then their varint deltas; see forwardtable.go
//	dictionary  for each term: shared prefix length, suffix length, suffix, and varints of the
//	            document count, the position bytes and the list bytes
//	metadata    TermsVersion, ids and token counts of the documents, first term and extent of
//	            each dictionary block, summary and forward table, CRC-32C of each 4 KiB page of the body
//	footer      body length (8 bytes), format version (4), CRC-32C of metadata and footer (4)
//
// Invariants:
//   - Every byte read from a file is verified first. Damage is reported as ErrCorrupt, by Open or
//     by the read that reaches it.
//   - A file-backed segment keeps only its metadata in memory, and can page the part that grows with its documents.
//   - Writing and merging stream: no position list is held in memory whole.
//
// The dictionary is front-coded and not a finite state transducer, which costs more to build than
// the rest of a segment and must be resident to be read. See journal/text-segments.md.
package segment

package pdfium

import "hash/crc32"

// These identify the function of embeddedModule that plans a font subset. PDFium runs it only to save a file with
// the flag for subsets. Compiling it takes over 200 MiB more than any other function.
const subsetterBytes, subsetterChecksum = 350201, 0x91e30354

// removeFontSubsetter returns the encoded function body, or a trap in place of the subsetter.
func removeFontSubsetter(body []byte) []byte {
	if len(body) != subsetterBytes || crc32.ChecksumIEEE(body) != subsetterChecksum {
		return body
	}
	const localCount, opcodeUnreachable = 0, 0x00
	return []byte{localCount, opcodeUnreachable, opcodeEnd}
}

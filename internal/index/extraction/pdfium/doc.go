// Package pdfium reads the text of PDF files with PDFium, which runs as WebAssembly.
//
// Invariants:
//   - Each file gets a new instance without files, network, real clock or entropy, so the result is a
//     function of the file and the limits.
//   - The limits count memory and loop iterations, never time.
//   - Nothing is compiled or allocated before the first file.
package pdfium

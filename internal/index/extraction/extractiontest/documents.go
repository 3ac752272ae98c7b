package extractiontest

import (
	"archive/zip"
	"bytes"
	"fmt"
	"slices"
)

// BuildZip returns an archive of files, which alternates names and contents.
func BuildZip(files ...string) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	// Writes to a bytes.Buffer do not fail.
	for file := range slices.Chunk(files, 2) {
		writer, _ := archive.Create(file[0])
		_, _ = writer.Write([]byte(file[1]))
	}
	_ = archive.Close()
	return output.Bytes()
}

// BuildDocx returns a Word file with one paragraph. text is not escaped.
func BuildDocx(text string) []byte {
	return BuildZip("word/document.xml", "<w:document><w:p><w:r><w:t>"+text+"</w:t></w:r></w:p></w:document>")
}

// BuildPDF returns a PDF file with one line of Windows-1252 text, which is not escaped.
func BuildPDF(text string) []byte {
	return BuildPDFFromStream("BT /F1 12 Tf 72 700 Td ("+text+") Tj ET", "", "")
}

// BuildPDFFromStream returns a PDF file of one page, with more entries in the dictionaries of its
// content stream and its trailer.
func BuildPDFFromStream(content, streamEntries, trailerEntries string) []byte {
	return EncodePDF(trailerEntries,
		"<</Type/Catalog/Pages 2 0 R>>",
		"<</Type/Pages/Kids[3 0 R]/Count 1>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 4 0 R/Resources<</Font<</F1 5 0 R>>>>>>",
		fmt.Sprintf("<</Length %d%s>>\nstream\n%s\nendstream", len(content), streamEntries, content),
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica/Encoding/WinAnsiEncoding>>",
	)
}

// EncodePDF returns a PDF file of objects, which are numbered from 1. The first is the catalog.
func EncodePDF(trailerEntries string, objects ...string) []byte {
	file, table := []byte("%PDF-1.4\n"), fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for index, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(file))
		file = fmt.Appendf(file, "%d 0 obj\n%s\nendobj\n", index+1, object)
	}
	return fmt.Appendf(file, "%strailer\n<</Size %d/Root 1 0 R%s>>\nstartxref\n%d\n%%%%EOF\n", table, len(objects)+1, trailerEntries, len(file))
}

package pdfium

import (
	"strings"

	"golang.org/x/text/encoding/unicode"
)

// Constants of PDFium's public headers.
const (
	formTypeNone, formTypeXFA                          = 0, 2
	objectText, objectImage, objectForm                = 1, 3, 5
	subtypeNote, subtypeFreeText                       = 1, 3
	fieldTypeCheckBox, fieldTypeRadioButton            = 2, 3
	subtypeLink, subtypePopup                          = 2, 16
	subtypeFileAttachment, subtypeWidget               = 17, 20
	fieldTypeComboBox, fieldTypeListBox, fieldTypeText = 4, 5, 6
	// formInfoBytes exceeds the size of an FPDF_FORMFILLINFO.
	formInfoBytes = 256
)

// allocateBytes returns the address of a copy of data in the module's memory.
func (i *instance) allocateBytes(data []byte) uint64 {
	address := i.callFunction("malloc", uint64(len(data)))
	if i.err == nil && (address == 0 || !i.module.Memory().Write(uint32(address), data)) {
		i.err = ErrLimitExceeded
	}
	return address
}

// openForm returns a form handle without callbacks, which runs no script. It lasts as long as the instance.
func (i *instance) openForm(document uint64) uint64 {
	info := make([]byte, formInfoBytes)
	info[0] = 1 // The version of the structure.
	return i.callFunction("FPDFDOC_InitFormFillEnvironment", document, i.allocateBytes(info))
}

// readAnnotations sets result.Annotations, and result.HasOmission for an attached file or an appearance with unread text.
// form is 0 if the file has none.
func (i *instance) readAnnotations(form, page uint64, result *Page) {
	const maxAnnotationBytes = 64 << 20
	contentsKey, valueKey := i.allocateBytes([]byte("Contents\x00")), i.allocateBytes([]byte("V\x00"))
	defer i.callFunction("free", contentsKey)
	defer i.callFunction("free", valueKey)
	var lines strings.Builder
	for index := range i.callForCount("FPDFPage_GetAnnotCount", page) {
		if lines.Len() > maxAnnotationBytes {
			result.HasOmission = true
			break
		}
		annotation := i.callFunction("FPDFPage_GetAnnot", page, index)
		// isComplete is set if line has all words of the appearance.
		line, isComplete := "", false
		switch subtype := i.callFunction("FPDFAnnot_GetSubtype", annotation); subtype {
		case subtypeLink, subtypePopup:
			isComplete = true
		case subtypeFileAttachment:
			result.HasOmission = true
		case subtypeWidget:
			switch int32(i.callFunction("FPDFAnnot_GetFormFieldType", form, annotation)) {
			case fieldTypeComboBox, fieldTypeListBox, fieldTypeText:
				line = i.readLine("FPDFAnnot_GetFormFieldValue", form, annotation)
			case -1: // The widget belongs to no form, as after a merge of files.
				line = i.readLine("FPDFAnnot_GetStringValue", annotation, valueKey)
			case fieldTypeCheckBox, fieldTypeRadioButton:
				isComplete = true
			}
			isComplete = isComplete || line != ""
		default:
			line = i.readLine("FPDFAnnot_GetStringValue", annotation, contentsKey)
			isComplete = subtype == subtypeNote || subtype == subtypeFreeText && line != ""
			if line != "" {
				line = CommentEnd + line + CommentEnd
			}
		}
		lines.WriteString(line)
		result.HasOmission = result.HasOmission || !isComplete && i.hasTextInAppearance(annotation)
		i.callFunction("FPDFPage_CloseAnnot", annotation)
	}
	result.Annotations = lines.String()
}

// readLine calls a function whose last parameters are a UTF-16 buffer and its size. It returns the string with a line end, or "".
func (i *instance) readLine(functionName string, arguments ...uint64) string {
	const terminatorBytes = 2
	byteCount := i.callFunction(functionName, append(arguments, 0, 0)...)
	if byteCount <= terminatorBytes {
		return ""
	}
	address := i.callFunction("malloc", byteCount)
	defer i.callFunction("free", address)
	i.callFunction(functionName, append(arguments, address, byteCount)...)
	encoded, _ := i.module.Memory().Read(uint32(address), uint32(byteCount-terminatorBytes))
	text, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewDecoder().Bytes(encoded) // The decoder substitutes U+FFFD for invalid input.
	return string(text) + "\n"
}

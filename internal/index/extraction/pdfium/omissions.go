package pdfium

import (
	"strings"
	"unicode/utf8"
)

// hasUnmappedText reports whether a word, or most of a sample of the characters, has no Unicode values, as in a font
// without a ToUnicode map. Intact files have isolated such characters, mostly mathematical symbols.
func (i *instance) hasUnmappedText(textPage uint64) bool {
	const minWordLength = 4
	characterCount := i.callForCount("FPDFText_CountChars", textPage)
	isUnmapped := func(index uint64) bool { return i.callFunction("FPDFText_HasUnicodeMapError", textPage, index) == 1 }
	unmappedCount := uint64(0)
	for index := uint64(0); index < characterCount; index += minWordLength {
		if !isUnmapped(index) {
			continue
		}
		for index > 0 && isUnmapped(index-1) {
			index--
		}
		// Rules and leaders repeat one glyph.
		distinctCodes := map[uint64]bool{}
		for ; isUnmapped(index); index++ {
			unmappedCount++
			if distinctCodes[i.callFunction("FPDFText_GetUnicode", textPage, index)] = true; len(distinctCodes) == minWordLength {
				return true
			}
		}
	}
	return unmappedCount > characterCount/2
}

// callForCount returns 0 for the negative result that signals an error.
func (i *instance) callForCount(functionName string, handle uint64) uint64 {
	return uint64(max(0, int32(i.callFunction(functionName, handle))))
}

// containsObject reports whether object has objectType, or is a form XObject with such a descendant. PDFium bounds their depth.
func (i *instance) containsObject(object, objectType uint64) bool {
	if actualType := i.callFunction("FPDFPageObj_GetType", object); actualType != objectForm {
		return actualType == objectType
	}
	for index := range i.callForCount("FPDFFormObj_CountObjects", object) {
		if i.containsObject(i.callFunction("FPDFFormObj_GetObject", object, index), objectType) {
			return true
		}
	}
	return false
}

func (i *instance) hasTextInAppearance(annotation uint64) bool {
	for index := range i.callForCount("FPDFAnnot_GetObjectCount", annotation) {
		if i.containsObject(i.callFunction("FPDFAnnot_GetObject", annotation, index), objectText) {
			return true
		}
	}
	return false
}

// isPictureOfText reports whether page may be a scan, or text that was converted to outlines. Such a page has no
// text, or only a stamp over an image that covers most of it.
func (i *instance) isPictureOfText(page uint64, text string) bool {
	const maxStampLength, minOutlineSegmentCount = 200, 100
	textLength, segmentCount := utf8.RuneCountInString(strings.TrimSpace(text)), uint64(0)
	if textLength > maxStampLength {
		return false
	}
	for index := range i.callForCount("FPDFPage_CountObjects", page) {
		object := i.callFunction("FPDFPage_GetObject", page, index)
		if textLength > 0 {
			if i.containsObject(object, objectImage) && i.coversMostOfPage(object, page) {
				return true
			}
			continue
		}
		objectType := i.callFunction("FPDFPageObj_GetType", object)
		if segmentCount += i.callForCount("FPDFPath_CountSegments", object); objectType == objectImage || objectType == objectForm || segmentCount >= minOutlineSegmentCount {
			return true
		}
	}
	return false
}

func (i *instance) coversMostOfPage(object, page uint64) bool {
	address := i.allocateBytes(make([]byte, rectangleBytes))
	defer i.callFunction("free", address)
	readArea := func() float32 {
		box, _ := i.module.Memory().Read(uint32(address), rectangleBytes)
		area := (decodeFloat(box[8:]) - decodeFloat(box)) * (decodeFloat(box[12:]) - decodeFloat(box[4:]))
		return max(area, -area)
	}
	if i.callFunction("FPDF_GetPageBoundingBox", page, address) == 0 {
		return false
	}
	pageArea := readArea()
	return i.callFunction("FPDFPageObj_GetBounds", object, address, address+4, address+8, address+12) != 0 && readArea() > pageArea/2
}

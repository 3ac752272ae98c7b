package extraction

import (
	"encoding/xml"
	"strconv"
)

// maxStyleCount exceeds what Excel allows.
const maxStyleCount = 1 << 17

// maxFormatCodeBytes bounds the memory of the parsed number formats of a workbook.
const maxFormatCodeBytes = 1 << 20

// workbook holds the tables to which the cells of an xlsx file refer.
type workbook struct {
	*archive
	// Shared string i is sharedText[sharedOffsets[i]:sharedOffsets[i+1]].
	sharedText    []byte
	sharedOffsets []uint32
	// numberFormats is indexed by cell style.
	numberFormats []numberFormat
	hasEpoch1904  bool
}

// writeWorkbook writes the names of the sheets, and then their cells in row order.
func (a *archive) writeWorkbook() {
	a.hasCellEscapes = true
	w := workbook{archive: a, sharedOffsets: []uint32{0}}
	a.visitTokens("xl/workbook.xml", func(token xml.Token) {
		switch element, _ := token.(xml.StartElement); element.Name.Local {
		case "sheet":
			a.writeBytes(decodeCellEscapes([]byte(getAttribute(element, "name") + "\n")))
		case "workbookPr":
			hasEpoch1904, _ := strconv.ParseBool(getAttribute(element, "date1904"))
			w.hasEpoch1904 = w.hasEpoch1904 || hasEpoch1904
		}
	})
	w.readNumberFormats()
	const offsetBytes = 4
	remainingTableBytes := a.budget.textBytes
	w.visitValues("xl/[sS]haredStrings.xml", "si", func(_ xml.StartElement, value []byte) {
		if a.chargeBytes(&remainingTableBytes, len(value)+offsetBytes) {
			w.sharedText = append(w.sharedText, value...)
			w.sharedOffsets = append(w.sharedOffsets, uint32(len(w.sharedText)))
		}
	})
	w.visitValues("xl/worksheets/*.xml", "c", w.writeCell)
}

func (w *workbook) readNumberFormats() {
	remainingCodeBytes := maxFormatCodeBytes
	formatsByID, isInCellStyles := map[int]numberFormat{}, false
	w.visitTokens("xl/styles.xml", func(token xml.Token) {
		element, _ := token.(xml.StartElement)
		if len(formatsByID)+len(w.numberFormats) > maxStyleCount {
			return
		}
		switch id, _ := strconv.Atoi(getAttribute(element, "numFmtId")); element.Name.Local {
		case "numFmt":
			if code := getAttribute(element, "formatCode"); w.chargeBytes(&remainingCodeBytes, min(len(code), maxSectionBytes)) {
				formatsByID[id] = parseNumberFormat(code)
			}
		case "cellXfs", "cellStyleXfs":
			isInCellStyles = element.Name.Local == "cellXfs"
		case "xf":
			format, isParsed := formatsByID[id]
			if !isParsed {
				format = parseNumberFormat(getBuiltInFormatCode(id))
				formatsByID[id] = format
			}
			if isInCellStyles {
				w.numberFormats = append(w.numberFormats, format)
			}
		}
	})
}

// visitValues calls visit with each element named localName, and the text of its t and v elements, with its ambiguous boundaries.
// It writes the text outside those elements, such as a header.
func (w *workbook) visitValues(pattern, localName string, visit func(element xml.StartElement, value []byte)) {
	var element xml.StartElement
	var value []byte
	isInValue, isInPhoneticGuide := false, false
	otherText := w.newMarkupWriter(officeDialect)
	var positions positionTracker
	var previousPosition textPosition
	defer w.flushAsides()
	w.visitTokens(pattern, func(token xml.Token) {
		if element.Name.Local == "" {
			otherText.visitToken(token)
		}
		positions.visitToken(token)
		switch token := token.(type) {
		case xml.StartElement:
			name := token.Name.Local
			if name == localName {
				element, value = token, value[:0]
			}
			isInValue, isInPhoneticGuide = name == "t" || name == "v", isInPhoneticGuide || name == "rPh"
		case xml.CharData:
			if remainingBytes := maxXMLTokenBytes - len(value); isInValue && !isInPhoneticGuide && w.chargeBytes(&remainingBytes, len(token)) {
				if len(value) > 0 {
					value = append(value, getPositionBoundary(previousPosition, positions.position)...)
				}
				value, previousPosition = append(value, token...), positions.position
			}
		case xml.EndElement:
			isInValue, isInPhoneticGuide = false, isInPhoneticGuide && token.Name.Local != "rPh"
			if token.Name.Local == localName {
				visit(element, value)
				element, value = xml.StartElement{}, value[:0] // An unmatched end tag must not search the attributes again.
			}
		}
	})
}

func (w *workbook) writeCell(cell xml.StartElement, value []byte) {
	if len(value) == 0 {
		return
	}
	var format numberFormat
	if style, _ := strconv.Atoi(getAttribute(cell, "s")); style >= 0 && style < len(w.numberFormats) {
		format = w.numberFormats[style]
	}
	switch getAttribute(cell, "t") {
	case "s":
		index, err := strconv.Atoi(string(value))
		if err != nil || index < 0 || index >= len(w.sharedOffsets)-1 {
			w.reason = Damaged
			return
		}
		w.writeTextCell(format, w.sharedText[w.sharedOffsets[index]:w.sharedOffsets[index+1]])
	case "b":
		w.writeString(strconv.FormatBool(value[0] != '0'))
	case "", "n":
		w.writeNumber(format, string(value), w.hasEpoch1904)
	default:
		w.writeTextCell(format, value)
	}
	w.writeBreak()
}

func (w *workbook) writeTextCell(format numberFormat, text []byte) {
	if w.writeMarkedText(text); len(format.textDisplay.tokens) > 0 {
		w.writeDisplayedValue(numberFormat{display: format.textDisplay}, firstReadingReplacer.Replace(string(text)))
	}
}

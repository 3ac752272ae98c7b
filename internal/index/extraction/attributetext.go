package extraction

import (
	"encoding/xml"
	"regexp"
	"strings"
	"unicode"
)

var listNumberPlaceholder = regexp.MustCompile(`%\d`)

// getAttributeText returns the displayed text in the attributes of an element of Office Open XML or OpenDocument.
func getAttributeText(element xml.StartElement, isSpreadsheet bool) string {
	switch element.Name.Local {
	case "textpath":
		return getAttribute(element, "string")
	case "listEntry":
		return getAttribute(element, "val")
	case "dataValidation":
		return getAttribute(element, "promptTitle") + " " + getAttribute(element, "prompt")
	case "slicer", "timeline":
		return getAttribute(element, "caption")
	case "lvlText":
		if label := getAttribute(element, "val"); strings.Contains(label, "%") && strings.ContainsFunc(label, unicode.IsLetter) { // Others are bullets.
			return listNumberPlaceholder.ReplaceAllString(label, " ")
		}
	case "numFmt":
		if getAttribute(element, "sourceLinked") != "" { // It belongs to an axis or a label of a chart.
			if format := parseNumberFormat(getAttribute(element, "formatCode")); format.timeLayout == "" {
				return format.display.renderValue("")
			}
		}
	case "list-level-style-number", "outline-level-style":
		return strings.TrimFunc(getAttribute(element, "num-prefix")+" "+getAttribute(element, "num-suffix"), unicode.IsPunct)
	case "chart-properties":
		return getAttribute(element, "regression-name")
	case "param":
		if getAttribute(element, "name") == "Dropdown_ListEntry" {
			return getAttribute(element, "value")
		}
	case "table":
		if isSpreadsheet {
			return getAttribute(element, "name")
		}
	case "button", "checkbox", "radio", "fixed-text", "frame", "option", "column":
		return getAttribute(element, "label")
	}
	return getAttribute(element, "current-value")
}

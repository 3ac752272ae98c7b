package pdfium

import (
	"slices"
	"strings"
)

const (
	// maxLineDistance is the distance between the baselines of one paragraph, in line heights.
	maxLineDistance = 2.5
	// maxParagraphSearchCount bounds the paragraphs that are compared with a line.
	maxParagraphSearchCount = 64
)

// collectDisplacedParagraphs takes the result of splitLines for rotated text. It repeats each paragraph whose lines
// PDFium has reordered or separated.
func (r *textReader) collectDisplacedParagraphs(lines [][]placedCluster) {
	for _, paragraph := range groupParagraphs(lines) {
		clusters := slices.Concat(paragraph...)
		if !hasDisplacedLine(paragraph) {
			continue
		} else if slices.ContainsFunc(clusters, placedCluster.isRightToLeft) {
			r.hasUncertainOrder = true
			continue
		}
		var text strings.Builder
		for _, line := range paragraph {
			words := formatLine(line)
			if code := line[len(line)-1].box.code; code == '-' || code == LineEndHyphen {
				words = strings.TrimRight(words, " -"+string(LineEndHyphen)) + string(LineEndHyphen)
			}
			text.WriteString(words)
		}
		r.displacedLines = append(r.displacedLines, text.String())
	}
}

// groupParagraphs appends each line to the paragraph that ends directly above it.
func groupParagraphs(lines [][]placedCluster) (paragraphs [][][]placedCluster) {
	for _, line := range lines {
		candidates := paragraphs[max(0, len(paragraphs)-maxParagraphSearchCount):]
		if index := slices.IndexFunc(candidates, func(paragraph [][]placedCluster) bool { return isNextLine(paragraph[len(paragraph)-1], line) }); index >= 0 {
			candidates[index] = append(candidates[index], line)
		} else {
			paragraphs = append(paragraphs, [][]placedCluster{line})
		}
	}
	return paragraphs
}

func isNextLine(upper, lower []placedCluster) bool {
	distance := measureStep(upper[0], lower[0])
	return distance > maxBaselineShift && distance < maxLineDistance &&
		upper[0].box.left < lower[len(lower)-1].box.right && lower[0].box.left < upper[len(upper)-1].box.right
}

// hasDisplacedLine reports whether the text of the page has a line of paragraph before the line above it, or white space within a hyphenated word.
func hasDisplacedLine(paragraph [][]placedCluster) bool {
	for index := 1; index < len(paragraph); index++ {
		last, first := paragraph[index-1][len(paragraph[index-1])-1], paragraph[index][0]
		// appendWords takes a next line that starts further right on the page for a word gap.
		if first.index < last.index || last.box.code == LineEndHyphen && first.glyphs[0].left > last.glyphs[0].right {
			return true
		}
	}
	return false
}

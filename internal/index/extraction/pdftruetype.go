package extraction

import "slices"

// fontTable is a table of a TrueType or OpenType program.
type fontTable struct {
	data     []byte
	checksum uint32
}

func (t fontTable) matchesChecksum() bool {
	var sum uint32
	for offset := 0; offset < len(t.data); offset += 4 {
		sum += uint32(readBigEndian(t.data, offset, 4))
	}
	return sum == t.checksum
}

func (t fontTable) hasNonzeroByte() bool { return len(t.data) > 0 && slices.Max(t.data) > 0 }

// areFontTablesIntact checks the table directory and the outlines of program.
func areFontTablesIntact(program, directory []byte) bool {
	const headerBytes, entryBytes = 12, 16
	tables := map[string]fontTable{}
	for index := range readBigEndian(directory, 4, 2) {
		entry := sliceRange(directory, headerBytes+index*entryBytes, entryBytes)
		if len(entry) < entryBytes || slices.Max(entry[:4]) > '~' {
			return false
		}
		tables[string(entry[:4])] = fontTable{sliceRange(program, readBigEndian(entry, 8, 4), readBigEndian(entry, 12, 4)), uint32(readBigEndian(entry, 4, 4))}
	}
	if compact := tables["CFF "].data; len(compact) > 0 {
		return isCompactFontIntact(compact)
	}
	// Writers leave wrong checksums on other tables, or compute none. Every subsetter rewrites both of these.
	glyphs, locations := tables["glyf"], tables["loca"]
	isVerified := glyphs.checksum != 0 && glyphs.matchesChecksum()
	if glyphs.checksum != 0 && locations.checksum != 0 && isVerified != locations.matchesChecksum() {
		return false
	}
	const glyphCountOffset, unitsPerEmOffset, locationFormatOffset = 4, 18, 50
	locationBytes, scale := 2, 2
	if readBigEndian(tables["head"].data, locationFormatOffset, 2) != 0 {
		locationBytes, scale = 4, 1
	}
	glyphCount := readBigEndian(tables["maxp"].data, glyphCountOffset, 2)
	for index := range min(glyphCount, len(locations.data)/locationBytes-1) {
		start, end := readBigEndian(locations.data, index*locationBytes, locationBytes), readBigEndian(locations.data, (index+1)*locationBytes, locationBytes)
		if !isVerified && (end < start || !isOutlineIntact(sliceRange(glyphs.data, start*scale, (end-start)*scale))) {
			return false
		}
	}
	return glyphCount > 0 && readBigEndian(tables["head"].data, unitsPerEmOffset, 2) > 0 && (locations.hasNonzeroByte() || !glyphs.hasNonzeroByte())
}

// isOutlineIntact reports whether glyph has ascending contours, and the flags and coordinates of all their points.
func isOutlineIntact(glyph []byte) bool {
	const headerBytes, maxEmptyGlyphBytes, compositeContourCount = 10, 32, -1
	const shortX, shortY, repeatFlag, sameX, sameY = 2, 4, 8, 16, 32
	contourCount := int16(readBigEndian(glyph, 0, 2))
	if contourCount <= 0 {
		return contourCount == compositeContourCount || contourCount == 0 && len(glyph) <= maxEmptyGlyphBytes
	}
	offset, pointCount := headerBytes, 0
	for range contourCount {
		lastPoint := readBigEndian(glyph, offset, 2)
		if lastPoint+1 < pointCount {
			return false
		}
		offset, pointCount = offset+2, lastPoint+1
	}
	offset += 2 + readBigEndian(glyph, offset, 2) // The instructions follow their length.
	coordinateBytes := 0
	for ; pointCount > 0 && offset < len(glyph); offset++ {
		flags, repeatCount := glyph[offset], 1
		if flags&repeatFlag != 0 {
			offset++
			repeatCount = min(pointCount, 1+readBigEndian(glyph, offset, 1))
		}
		coordinateBytes += repeatCount * (getCoordinateBytes(flags&shortX != 0, flags&sameX != 0) + getCoordinateBytes(flags&shortY != 0, flags&sameY != 0))
		pointCount -= repeatCount
	}
	return pointCount == 0 && offset+coordinateBytes <= len(glyph)
}

func getCoordinateBytes(isShort, isSame bool) int {
	switch {
	case isShort:
		return 1
	case isSame:
		return 0
	}
	return 2
}

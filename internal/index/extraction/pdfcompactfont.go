package extraction

import "slices"

// isCompactFontIntact checks the indexes and dictionaries of a CFF program, and that each glyph ends with an operator that can end one.
func isCompactFontIntact(program []byte) bool {
	const callSubroutine, endCharacter, callGlobalSubroutine = 10, 14, 29
	_, rest := cutCompactFontIndex(sliceRange(program, readBigEndian(program, 2, 1), len(program)))
	dictionaries, _ := cutCompactFontIndex(rest)
	if len(dictionaries) == 0 {
		return false
	}
	const charStringsOperator, privateOperator = 17, 18
	entries, _ := parseCompactFontDictionary(dictionaries[0])
	if _, isValid := parseCompactFontDictionary(sliceRange(program, entries[privateOperator][1], entries[privateOperator][0])); !isValid {
		return false
	}
	glyphs, _ := cutCompactFontIndex(sliceRange(program, entries[charStringsOperator][1], len(program)))
	return len(glyphs) > 0 && !slices.ContainsFunc(glyphs, func(glyph []byte) bool {
		return len(glyph) > 0 && !slices.Contains([]byte{callSubroutine, endCharacter, callGlobalSubroutine}, glyph[len(glyph)-1])
	})
}

// cutCompactFontIndex returns the items of the INDEX at the start of data, or nil if it is empty or malformed.
func cutCompactFontIndex(data []byte) (items [][]byte, rest []byte) {
	const headerBytes = 3
	itemCount, offsetBytes := readBigEndian(data, 0, 2), readBigEndian(data, 2, 1)
	if offsetBytes < 1 || offsetBytes > 4 || readBigEndian(data, headerBytes, offsetBytes) != 1 {
		return nil, nil
	}
	rest = sliceRange(data, headerBytes+(itemCount+1)*offsetBytes, len(data))
	for index := range itemCount {
		position := headerBytes + index*offsetBytes
		itemBytes := readBigEndian(data, position+offsetBytes, offsetBytes) - readBigEndian(data, position, offsetBytes)
		if itemBytes < 0 || itemBytes > len(rest) {
			return nil, nil
		}
		items, rest = append(items, rest[:itemBytes]), rest[itemBytes:]
	}
	return items, rest
}

// parseCompactFontDictionary returns the last two operands of each one-byte operator in a DICT. Negative and real operands are 0.
func parseCompactFontDictionary(dictionary []byte) (entries [22][2]int, isValid bool) {
	const escape, maxEscapedOperator, shortInteger, longInteger, realNumber = 12, 38, 28, 29, 30
	var operands [2]int
	hasOperand := false
	for index := 0; index < len(dictionary); index++ {
		operand := 0
		switch value := int(dictionary[index]); {
		case value == escape && readBigEndian(dictionary, index+1, 1) > maxEscapedOperator, value == 255:
			return entries, false
		case value < len(entries):
			if entries[value], hasOperand = operands, false; value == escape {
				index++
			}
			continue
		case value == shortInteger:
			operand, index = readBigEndian(dictionary, index+1, 2), index+2
		case value == longInteger:
			operand, index = readBigEndian(dictionary, index+1, 4), index+4
		case value == realNumber:
			for index++; index < len(dictionary) && dictionary[index]&0x0f != 0x0f; {
				index++
			}
		case value >= 251:
			index++
		case value >= 247:
			operand, index = (value-247)<<8+readBigEndian(dictionary, index+1, 1)+108, index+1
		case value >= 32:
			operand = max(0, value-139)
		default:
			return entries, false
		}
		operands, hasOperand = [2]int{operands[1], operand}, true
	}
	return entries, !hasOperand
}

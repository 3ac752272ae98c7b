package extraction

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"io"
	"unicode"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// checkHexadecimalMetafile consumes the data of a picture, which ends at a brace or a backslash.
func (p *rtfParser) checkHexadecimalMetafile() {
	digits := p.takeWhile(func(_ int, value byte) bool { return value != '{' && value != '}' && value != '\\' })
	p.checkMetafile(hex.NewDecoder(transform.NewReader(bytes.NewReader(digits), runes.Remove(runes.Predicate(unicode.IsSpace)))))
}

func (p *rtfParser) checkMetafile(content io.Reader) {
	p.isMetafile = false
	if p.chargeBytes(&p.budget.expandedBytes, partCostBytes) {
		p.isPartial = p.isPartial || !isMetafileWithoutText(bufio.NewReader(content))
	}
}

package cli

import (
	"errors"
	"math"
	"regexp"

	"github.com/dustin/go-humanize"
)

// sizePattern refuses a comma, which is a decimal or a thousands separator by locale, and likewise a fraction without a unit.
var sizePattern = regexp.MustCompile(`^\s*(\d+\s*[bB]?|\d*\.?\d+\s*[kKmMgGtTpPeE][iI]?[bB]?)\s*$`)

func parseByteSize(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 || !sizePattern.MatchString(text) {
		return 0, errors.New("expected a size such as 512, 1.5MB or 2TiB, without a comma")
	}
	return int64(size), nil
}

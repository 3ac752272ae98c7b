package workload

import (
	"fmt"
	"strconv"
	"strings"
)

const maxPartCount = 10_000

// Part selects one of Count shares of a load or a run. Index counts from 0; the text form "I/N"
// counts from 1.
type Part struct{ Index, Count int }

// ParsePart parses "I/N" with 1 <= I <= N.
func ParsePart(text string) (Part, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > maxPartCount {
		return Part{}, fmt.Errorf("part %q is not I/N with 1 <= I <= N <= %d", text, maxPartCount)
	}
	return Part{Index: number - 1, Count: count}, nil
}

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index+1, p.Count) }

func (p Part) validate() error {
	_, err := ParsePart(p.String())
	return err
}

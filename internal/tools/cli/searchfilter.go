package cli

import (
	"errors"
	"time"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
)

// filterFlags holds the filter and the order of a search.
type filterFlags struct {
	filter     quire.SearchFilter
	metadata   []string
	sortOption quire.SearchOption
}

func (f *filterFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.filter.ContentTypes, "content-type", nil, "only objects of one of these `TYPES`, such as application/pdf,image/*")
	flags.Func("min-size", "only objects of at least `SIZE`, such as 512 or 10MiB", func(text string) (err error) {
		f.filter.MinSize, err = parseByteSize(text)
		return err
	})
	flags.Func("max-size", "only objects of at most `SIZE`", func(text string) error {
		size, err := parseByteSize(text)
		f.filter.MaxSize = &size
		return err
	})
	flags.Func("modified-since", "only objects written at or after `TIME`: RFC 3339, a date in UTC, or an age such as 7d", func(text string) (err error) {
		f.filter.ModifiedSince, err = parseTimeBound(text)
		return err
	})
	flags.Func("modified-before", "only objects written before `TIME`", func(text string) (err error) {
		f.filter.ModifiedBefore, err = parseTimeBound(text)
		return err
	})
	flags.StringArrayVar(&f.metadata, "metadata", nil, "only objects with the metadata `NAME=VALUE`; may be repeated")
	flags.Func("sort", "sort by write time; `ORDER` is newest or oldest", func(text string) error {
		if f.sortOption = map[string]quire.SearchOption{"newest": quire.SortNewestFirst(), "oldest": quire.SortOldestFirst()}[text]; f.sortOption == nil {
			return errors.New("expected newest or oldest")
		}
		return nil
	})
}

func parseTimeBound(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if instant, err := time.Parse(layout, text); err == nil && !instant.IsZero() {
			return instant, nil
		}
	}
	age, err := parseLongDuration(text)
	if err != nil || age <= 0 {
		return time.Time{}, errors.New("expected a time such as 2027-01-09T07:30:00Z, a date such as 2027-01-09, or a positive age such as 7d")
	}
	return time.Now().Add(-age), nil
}

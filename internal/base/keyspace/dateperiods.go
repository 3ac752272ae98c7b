package keyspace

import (
	"strconv"
	"strings"
	"time"
)

const (
	// DatePeriodsPrefix starts the hidden keys in which the S3 gateway records a DatePeriod as closed.
	DatePeriodsPrefix = HiddenPrefix + "/date-periods/"
	// MaxClockSkew is the difference between two clocks that S3 signatures allow.
	MaxClockSkew       = 15 * time.Minute
	datePeriodDuration = 5 * time.Minute
)

// DatePeriod is the first Unix second of an aligned interval of datePeriodDuration. A version above that of
// the record that closed the period was written after all its dates, whatever its change time is.
type DatePeriod int64

// GetDatePeriod returns the period that contains date.
func GetDatePeriod(date time.Time) DatePeriod {
	return DatePeriod(date.Truncate(datePeriodDuration).Unix())
}

// ParseDatePeriodKey is the inverse of FormatKey.
func ParseDatePeriodKey(key string) (period DatePeriod, isValid bool) {
	second, err := strconv.ParseInt(strings.TrimPrefix(key, DatePeriodsPrefix), 10, 64)
	return DatePeriod(second), err == nil
}

// FormatKey returns the key of the record of p.
func (p DatePeriod) FormatKey() string { return DatePeriodsPrefix + strconv.FormatInt(int64(p), 10) }

// GetLastSecond returns the last Unix second of p.
func (p DatePeriod) GetLastSecond() int64 {
	return int64(p) + int64(datePeriodDuration/time.Second) - 1
}

// IsClosedAt reports whether a record with changeTime closes p. That time is by a node's clock, so an
// S3 gateway with a fast clock cannot close a period that is still current.
func (p DatePeriod) IsClosedAt(changeTime time.Time) bool {
	return changeTime.Sub(time.Unix(int64(p), 0)) >= MaxClockSkew
}

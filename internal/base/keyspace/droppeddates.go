package keyspace

import "fmt"

const (
	// DroppedDatesPrefix starts the hidden keys in which a restore tells the S3 gateway which dates of the
	// restored objects a version after the backup may also have had.
	DroppedDatesPrefix = HiddenPrefix + "/dropped-dates/"
	droppedDatesLayout = "%d-%d"
)

// FormatDroppedDatesKey takes an inclusive range of Unix times.
func FormatDroppedDatesKey(firstSecond, lastSecond int64) string {
	return DroppedDatesPrefix + fmt.Sprintf(droppedDatesLayout, firstSecond, lastSecond)
}

// ContainsDroppedDate reports whether the range in key, which starts with DroppedDatesPrefix, has second.
func ContainsDroppedDate(key string, second int64) bool {
	var firstSecond, lastSecond int64
	_, err := fmt.Sscanf(key[len(DroppedDatesPrefix):], droppedDatesLayout, &firstSecond, &lastSecond)
	return err == nil && firstSecond <= second && second <= lastSecond
}

package keyspace

import "fmt"

const (
	// DroppedDatesPrefix starts the hidden keys in which a restore tells the S3 gateway which dates of the
	// restored objects a version after the backup may also have had.
	DroppedDatesPrefix = HiddenPrefix + "/dropped-dates/"
	droppedDatesLayout = "%d-%d"
	// MaxCommitDelaySeconds bounds how much the second of a commit exceeds that of its change times, which
	// a gateway sets before it waits for turns and locks.
	MaxCommitDelaySeconds = 5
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

// SurvivorSeconds holds the latest Unix change time among the objects of each history that a forced recovery has ended.
// A dropped version may share it. The map's key is a version divided by MinVersionJump, which differs between histories.
type SurvivorSeconds map[uint64]int64

// AddObject records an object with version whose change time is second.
func (s SurvivorSeconds) AddObject(version Version, second int64) {
	s[version/MinVersionJump] = max(s.GetLatestSecond(version), second)
}

// GetLatestSecond returns a lower bound of the latest change time in the history of version, or 0.
func (s SurvivorSeconds) GetLatestSecond(version Version) int64 { return s[version/MinVersionJump] }

package lifetime

import (
	"math/rand/v2"
	"time"
)

// AddJitter returns a random duration from half of duration to duration.
func AddJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration/2+1) }

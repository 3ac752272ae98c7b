//go:build !unix

package node

import "math"

func getOpenFileLimit() int64 { return math.MaxInt32 }

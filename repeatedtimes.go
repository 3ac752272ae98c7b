package quire

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// RepeatedTime is an inclusive range of change times that the voters' clocks had passed at LastVersion, and then
// stepped back over. A later version was written after all of them, whatever its own change time is.
type RepeatedTime struct {
	First, Last time.Time
	LastVersion Version
}

// ListRepeatedTimes returns the ranges that affect the versions through a fresh one, and that version.
// It needs a token that can read every key.
func (c *Client) ListRepeatedTimes(ctx context.Context) (times []RepeatedTime, through Version, err error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.ListRepeatedTimes.Call, &quirev1.ListRepeatedTimesRequest{})
	for _, message := range response.GetTimes() {
		times = append(times, RepeatedTime{time.UnixMilli(int64(message.FirstMs)).UTC(), time.UnixMilli(int64(message.LastMs)).UTC(), message.LastVersion})
	}
	return times, response.GetVersion(), err
}

// SkippedTime is an exclusive range of times that the voters' clocks have stepped over, and then back into.
// The commits that were made at those times have later ones, so such a time identifies no version.
type SkippedTime struct{ After, Before time.Time }

// ListSkippedTimes needs a token that can read every key.
func (c *Client) ListSkippedTimes(ctx context.Context) (times []SkippedTime, err error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.ListRepeatedTimes.Call, &quirev1.ListRepeatedTimesRequest{})
	for _, message := range response.GetSkippedTimes() {
		times = append(times, SkippedTime{time.UnixMilli(int64(message.AfterMs)).UTC(), time.UnixMilli(int64(message.BeforeMs)).UTC()})
	}
	return times, err
}

package blob

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const suspendPollInterval = 250 * time.Millisecond

// detectSuspends treats every group as damaged after a suspend, which may be a revert to a machine snapshot.
func (h *Holder) detectSuspends(ctx context.Context) {
	for previous := h.env.Clock.ReadInstant(); lifetime.SleepUntilTick(ctx, suspendPollInterval); {
		now := h.env.Clock.ReadInstant()
		if now.Sub(previous) > clock.MaxInactiveDuration {
			h.compareAllGroups()
			h.fragments.onUnknownLoss()
		}
		previous = now
	}
}

package collector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// A revert that commits after the cycle's version keeps its chunks only through its pin, which does not expire while the
// collector's pin exists. The marks are therefore complete only if that pin has existed from shortly after the cycle's
// log position to the end of the scan. The log accepts a late renewal, so the cycle checks the log times itself.
const (
	pinTTL           = time.Minute
	pinRenewInterval = pinTTL / 4
	// maxPinCheckGap bounds the log time between two checks. Each renewal lies between two, so the pin does not lapse.
	maxPinCheckGap = pinTTL / 2
)

// pinLog is the part of sequencer.Client that keeps the pin.
type pinLog interface {
	ApplyCommand(ctx context.Context, command *certifierpb.Command) error
	ReadLogPosition(ctx context.Context) (version keyspace.Version, logTimeMs uint64, err error)
}

var errDeposed = errors.New("the node has stopped leading, and the cycle of another leader may have removed the pin")

// checkPin returns an error unless this node leads, and the log is less than maxPinCheckGap past the last check.
func (c *cycle) checkPin(ctx context.Context) error {
	_, logTimeMs, err := c.log.ReadLogPosition(ctx)
	previousMs := max(c.pinCheckTimeMs, c.marks.LogTimeMs)
	switch {
	case err != nil:
		return err
	case logTimeMs >= previousMs+uint64(maxPinCheckGap.Milliseconds()):
		return fmt.Errorf("%d ms of log time have passed without a confirmed pin, expected less than %v", logTimeMs-previousMs, maxPinCheckGap)
	case !c.config.IsLeader():
		return errDeposed
	}
	c.pinCheckTimeMs = logTimeMs
	return nil
}

func (c *cycle) renewPin(ctx context.Context) error {
	err := c.log.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetPin{SetPin: &certifierpb.SetPin{
		Id: certifier.CollectorPinID, Version: c.marks.Version, TtlMs: uint64(pinTTL.Milliseconds()),
	}}})
	if err != nil {
		return fmt.Errorf("pin version %d: %w", c.marks.Version, err)
	}
	return c.checkPin(ctx)
}

// keepPin renews the pin until stopContext ends, and fails once the pin may have lapsed.
func (c *cycle) keepPin(ctx, stopContext context.Context) error {
	for renewalTime := time.Now(); lifetime.Sleep(stopContext, pollInterval); {
		if !c.config.IsLeader() {
			return errDeposed
		}
		if time.Since(renewalTime) >= pinRenewInterval {
			renewalTime = time.Now()
			if err := c.renewPin(ctx); err != nil {
				return err
			}
		}
	}
	return c.checkPin(ctx)
}

// runPinned runs scan, and fails unless the cycle's version was pinned throughout.
func (c *cycle) runPinned(ctx context.Context, scan func(context.Context) error) error {
	if err := c.renewPin(ctx); err != nil {
		return err
	}
	scanContext, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	var pinErr error
	renewal.Go(func() {
		defer cancel()
		pinErr = c.keepPin(ctx, scanContext)
	})
	err := scan(scanContext)
	cancel()
	// After a failed check, the pin may be that of another leader.
	if renewal.Wait(); pinErr == nil {
		removal := &certifierpb.Command_RemovePin{RemovePin: &certifierpb.RemovePin{Id: certifier.CollectorPinID}}
		_ = c.log.ApplyCommand(ctx, &certifierpb.Command{Kind: removal}) // The pin also expires.
	}
	return errors.Join(pinErr, err)
}

package quire

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/renewal"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// minPinDelay applies to a scan or a body at a version that is old or of unknown age. It spares
	// a single short read the two log entries of a pin.
	minPinDelay  = 100 * time.Millisecond
	unpinTimeout = time.Second
	// unpinRetryTimeout bounds the background retries of a removal that exceeded unpinTimeout.
	unpinRetryTimeout = time.Minute
	// readWindowDivisor leaves most of the read window for the retries of a pin.
	readWindowDivisor = 6
)

// Snapshot reads at one version. It is safe for concurrent use. A Snapshot that stays open beyond
// Config.PinDelay is pinned, so it remains readable until Close. If the caller is at its limit of pins,
// every read from then on fails with ErrTooLarge.
type Snapshot struct {
	reader
	// template is copied for each read.
	template session
	isClosed atomic.Bool
}

// Snapshot returns a fresh snapshot, which includes every commit acknowledged before the call.
func (c *Client) Snapshot(ctx context.Context, options ...SnapshotOption) (*Snapshot, error) {
	return c.openSnapshot(ctx, 0, options)
}

// SnapshotAt returns the snapshot at version. It fails with ErrSnapshotTooOld if version has left
// the read window, and with ErrInvalidArgument if version is 0 or in the future. Unless version is
// known to be younger than Config.PinDelay, SnapshotAt waits for its pin, for up to Config.Timeout.
// A read of an object that was erased or purged before the call fails with ErrSnapshotTooOld.
// If only pins of narrower prefixes keep version, the snapshot reads their keys while they last. Pass
// PinOnlyPrefix with such a prefix to outlast them.
func (c *Client) SnapshotAt(ctx context.Context, version Version, options ...SnapshotOption) (*Snapshot, error) {
	if version == 0 {
		return nil, newZeroVersionError()
	}
	return c.openSnapshot(ctx, version, options)
}

// ReadAt is a single Read at version. Unlike SnapshotAt, it neither checks nor pins the version beforehand.
func (c *Client) ReadAt(ctx context.Context, version Version, reads Reads) (*ReadResults, error) {
	if version == 0 {
		return nil, newZeroVersionError()
	}
	return reader{&Snapshot{template: session{client: c, version: version, historySnapshot: api.GetHistorySnapshot(ctx)}}}.Read(ctx, reads)
}

func newZeroVersionError() *Error {
	return newError(CodeInvalidArgument, "snapshot version is 0; the first version is %d", keyspace.InitialVersion)
}

// verifyReadable also accepts a version before the history, if prefix is a key whose oldest retained object has it.
func (s *Snapshot) verifyReadable(ctx context.Context, prefix string) error {
	err := s.template.verifyVersion(ctx)
	if errors.Is(err, ErrSnapshotTooOld) && keyspace.ValidateKey(prefix) == nil {
		if _, keyErr := s.template.sendRead(ctx, &quirev1.ReadRequest{Gets: []*quirev1.Get{{Key: prefix}}}); !errors.Is(keyErr, ErrSnapshotTooOld) {
			return keyErr
		}
	}
	return err
}

func (c *Client) openSnapshot(ctx context.Context, version Version, options []SnapshotOption) (*Snapshot, error) {
	prefix := applyOptions(options).pinPrefix
	if err := keyspace.ValidatePrefix(prefix); err != nil {
		return nil, convertError(err)
	}
	snapshot := &Snapshot{template: session{client: c, version: version}}
	if snapshot.source = snapshot; version != 0 {
		snapshot.template.historySnapshot = api.GetHistorySnapshot(ctx)
	}
	if err := snapshot.verifyReadable(ctx, prefix); err != nil {
		return nil, err
	}
	snapshot.template.gateway = nil
	if version == 0 || snapshot.template.getPinDelay() > 0 {
		snapshot.template.pin = snapshot.template.acquirePin(prefix)
		return snapshot, nil
	}
	// The version may be about to leave the read window, or be readable only through another pin.
	snapshot.template.pin = snapshot.template.startPin(prefix, 0)
	err := snapshot.template.pin.waitForFirstRequest(ctx)
	if errors.Is(err, ErrSnapshotTooOld) && strings.HasSuffix(err.Error(), errcode.PartialCoverageSuffix) {
		// Other pins may cover a part of prefix. Scans and bodies in that part then pin their own ranges.
		snapshot.template.pin.releaseReference()
		snapshot.template.pin = nil
		err = (&session{client: c, version: version, readTicket: snapshot.template.readTicket}).verifyVersion(ctx)
	}
	if err != nil {
		_ = snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// Version returns the version at which s reads.
func (s *Snapshot) Version() Version { return s.template.version }

// ShareWith returns a context in which SnapshotAt, ReadAt, Watch and transactions with AtSnapshot ignore the erasures and purges
// that s ignores. A Snapshot from that context does so for its own version, also after s is closed.
func (s *Snapshot) ShareWith(ctx context.Context) context.Context {
	return api.WithReadTicket(api.WithHistorySnapshot(ctx, s.template.historySnapshot), s.template.readTicket)
}

// Close releases the snapshot. The scans and body readers that are open continue to work.
func (s *Snapshot) Close() error {
	if !s.isClosed.Swap(true) {
		s.template.pin.releaseReference()
	}
	return nil
}

func (s *Snapshot) openSession(context.Context) (*session, error) {
	if s.isClosed.Load() {
		return nil, newError(CodeInvalidArgument, "the snapshot at version %d is closed", s.Version())
	}
	if err := s.template.pin.checkRefusal(); err != nil {
		return nil, err
	}
	opened := s.template
	return &opened, nil
}

// pin keeps a version readable under a prefix. The server learns of it only if it is still held
// when the version reaches the age of Config.PinDelay.
type pin struct {
	client   *Client
	id       string
	keyRange keyspace.Range
	lease    *renewal.Lease
	// firstResult receives the result of the first request.
	firstResult    chan error
	referenceCount atomic.Int32
	// refusal is set once the server has refused the pin for the caller's limit. It is allocated apart,
	// since the renewal must not reference the pin.
	refusal *atomic.Pointer[Error]
}

// acquirePin returns a reference to a pin of the session's version that covers prefix.
func (s *session) acquirePin(prefix string) *pin {
	keyRange := keyspace.NewPrefixRange(prefix)
	if s.pin != nil && s.pin.keyRange.Covers(keyRange) && s.pin.addReference() {
		return s.pin
	}
	return s.startPin(prefix, max(s.getPinDelay(), minPinDelay))
}

// getPinDelay returns the time until the session's version needs a pin. It is negative if its age is unknown.
func (s *session) getPinDelay() time.Duration {
	delay, currentTime := s.client.pinDelay, s.currentTime
	if readWindowMs := s.client.router.ReadWindowMs.Load(); readWindowMs != 0 {
		delay = min(delay, convertMilliseconds(readWindowMs)/readWindowDivisor)
	}
	if currentTime.IsZero() {
		currentTime = s.client.versions.GetCurrentTime(s.version)
	}
	return delay - time.Since(currentTime)
}

// startPin returns a pin with one reference, which is requested after delay.
func (s *session) startPin(prefix string, delay time.Duration) *pin {
	client := s.client
	request := &quirev1.PinSnapshotRequest{PinId: rand.Text(), Snapshot: s.version, HistorySnapshot: s.historySnapshot, Prefix: prefix}
	refusal, firstResult := new(atomic.Pointer[Error]), make(chan error, 1)
	created := &pin{client: client, id: request.PinId, keyRange: keyspace.NewPrefixRange(prefix), refusal: refusal, firstResult: firstResult}
	created.referenceCount.Store(1)
	created.lease = client.renewals.StartLease(delay, func(ctx context.Context) (time.Duration, error) {
		response, err := sendRequest(ctx, client, &routing.Options{}, api.PinSnapshot.Call, request)
		if errors.Is(err, ErrTooLarge) {
			refusal.Store(convertError(err))
		}
		select {
		case firstResult <- err:
		default:
		}
		return convertMilliseconds(response.GetLeaseMs()), err
	})
	return created
}

// waitForFirstRequest returns the refusal of the pin, if any. Without a leader a node may still serve
// the version and nothing expires, so the lease is left to retry.
func (p *pin) waitForFirstRequest(ctx context.Context) error {
	select {
	case err := <-p.firstResult:
		if errors.Is(err, ErrUnavailable) {
			return nil
		}
		return err
	case <-ctx.Done():
		return newContextError(ctx)
	case <-p.client.tasks.GetContext().Done():
		return newClientClosedError()
	}
}

// checkRefusal returns the error with which the server refused the pin, or nil. A nil pin is allowed.
func (p *pin) checkRefusal() error {
	if p == nil || p.refusal.Load() == nil {
		return nil
	}
	return convertError(p.refusal.Load())
}

// addReference fails if the last reference was released.
func (p *pin) addReference() bool {
	for count := p.referenceCount.Load(); count > 0; count = p.referenceCount.Load() {
		if p.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// releaseReference removes the pin with its last reference. A nil pin is allowed.
func (p *pin) releaseReference() {
	// A pin request that was canceled could reach the log after the removal.
	if p == nil || p.referenceCount.Add(-1) > 0 || !p.lease.StopRenewal(unpinTimeout) {
		return
	}
	ctx, cancel := context.WithTimeout(p.client.tasks.GetContext(), unpinTimeout)
	defer cancel()
	if errors.Is(p.sendRemoval(ctx), ErrUnavailable) {
		p.client.tasks.Start(p.retryRemoval)
	}
}

// retryRemoval continues after Config.Timeout, since a pin's lease does not elapse during an outage.
// A pin that it does not remove expires.
func (p *pin) retryRemoval(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, unpinRetryTimeout)
	defer cancel()
	for errors.Is(p.sendRemoval(ctx), ErrUnavailable) {
		if !lifetime.Sleep(ctx, lifetime.AddJitter(renewal.RetryDelay)) {
			return
		}
	}
}

func (p *pin) sendRemoval(ctx context.Context) error {
	_, err := sendRequest(ctx, p.client, &routing.Options{}, api.UnpinSnapshot.Call, &quirev1.UnpinSnapshotRequest{PinId: p.id})
	return err
}

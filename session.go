package quire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxReadOperationCount is the server's limit on the gets and listings of one request.
const maxReadOperationCount = 1000

// session is a sequence of reads at one version, by one goroutine.
type session struct {
	client *Client
	// version is 0 until the first read takes a fresh snapshot.
	version Version
	// historySnapshot is that of the session's requests. The first read may replace it.
	historySnapshot Version
	// isVersionStated is set if the caller of a transaction chose version, which may then be old.
	isVersionStated bool
	// readTicket exempts the session's reads from the purges after its first response.
	readTicket []byte
	// currentTime is a time before which version was not superseded, or zero if none is known.
	currentTime time.Time
	// isVerified is set once a node has accepted version.
	isVerified bool
	// isTooOld is set once a node has refused version for its age.
	isTooOld bool
	// isOverloaded is set once a read has failed with an error of isOverloadError, or while the last commit request has.
	isOverloaded bool
	// gateway answered the last call and receives the next one.
	gateway *routing.Gateway
	turn    sessionTurn
	// pin is set for the sessions of a Snapshot.
	pin *pin
	// reads is set for a transaction, and overlay once it has read after a write.
	reads   *transaction.ReadSet
	overlay *transaction.Overlay[value]
	// trace is that of Transact, whose function passes its own context to each read. It may be nil.
	trace *tracing.Trace
	// isAdmitted is set for an attempt of Transact.
	isAdmitted bool
}

// sendRead sends request at the session's version. It records no dependency.
func (s *session) sendRead(ctx context.Context, request *quirev1.ReadRequest) (*readResponse, error) {
	if version := api.GetHistorySnapshot(ctx); s.historySnapshot == 0 && version != api.FreshHistorySnapshot {
		s.historySnapshot = version
	} else if s.historySnapshot == 0 && !s.isVersionStated {
		// A turn or an abort may have supplied a fresh version.
		s.historySnapshot = s.version
	}
	request.Snapshot, request.IgnoresRestore = s.version, s.client.ignoresRestores.Load() || api.IsRestoreIgnored(ctx)
	if request.ReadOnly, request.HistorySnapshot, request.ReadTicket = s.reads == nil, s.historySnapshot, s.readTicket; s.version != 0 && s.readTicket == nil {
		request.ReadTicket = api.GetReadTicket(ctx)
	}
	if s.reads != nil {
		s.gateway = s.client.router.PickTransactionGateway(s.gateway, routing.KindRead)
	} else if s.gateway == nil {
		s.gateway = s.client.router.PickReadGateway(keyspace.GetFolder(api.GetFirstKey(request)))
	}
	options, requestTime := routing.Options{Gateway: s.gateway, Kind: routing.KindRead, HedgesEarly: true}, time.Now()
	response, err := s.sendReadInTurn(s.trace.Attach(ctx), &options, request)
	if err != nil {
		return nil, s.noteReadError(err)
	}
	if len(response.Gets) != len(request.Gets) || len(response.Lists) != len(request.Lists) {
		return nil, newError(CodeInternal, "%s answered %d gets and %d listings, expected %d and %d",
			options.Gateway.GetPeer().GetTarget(), len(response.Gets), len(response.Lists), len(request.Gets), len(request.Lists))
	}
	if response.ReadWindowMs != 0 {
		s.client.router.ReadWindowMs.Store(response.ReadWindowMs)
	}
	if s.version == 0 {
		s.version, s.historySnapshot, s.currentTime = response.Snapshot, response.Snapshot, requestTime
		s.client.versions.ObserveVersion(s.version, requestTime)
	} else if s.historySnapshot == api.FreshHistorySnapshot && response.HistorySnapshot != 0 {
		s.historySnapshot = response.HistorySnapshot
	}
	if len(response.ReadTicket) > 0 && !bytes.Equal(s.readTicket, response.ReadTicket) {
		s.readTicket = bytes.Clone(response.ReadTicket)
	}
	s.gateway, s.isVerified = options.Gateway, true
	return decodeReadResponse(response)
}

func (s *session) noteReadError(err error) error {
	s.isTooOld = s.isTooOld || errors.Is(err, ErrSnapshotTooOld)
	s.isOverloaded = s.isOverloaded || isOverloadError(err)
	return err
}

// verifyVersion takes a fresh snapshot, or has a node accept the given one, unless that is done.
func (s *session) verifyVersion(ctx context.Context) error {
	if s.isVerified {
		return nil
	}
	_, err := s.sendRead(ctx, &quirev1.ReadRequest{})
	return err
}

// sendReads is sendRead for any number of operations. With none, it only verifies the version.
// It halves its requests if their results exceed a node's memory for one request.
func (s *session) sendReads(ctx context.Context, gets []*quirev1.Get, lists []*quirev1.List) (*readResponse, error) {
	combined, operationLimit := &readResponse{}, maxReadOperationCount
	for len(gets)+len(lists) > 0 || !s.isVerified {
		getCount := min(len(gets), operationLimit)
		listCount := min(len(lists), operationLimit-getCount)
		response, err := s.sendRead(ctx, &quirev1.ReadRequest{Gets: gets[:getCount], Lists: lists[:listCount]})
		if errors.Is(err, ErrTooLarge) && getCount+listCount > 1 {
			operationLimit = (getCount + listCount) / 2
			continue
		} else if err != nil {
			return nil, err
		}
		if len(combined.gets)+len(combined.pages) == 0 {
			combined = response
		} else {
			combined.gets = append(combined.gets, response.gets...)
			combined.pages = append(combined.pages, response.pages...)
		}
		gets, lists = gets[getCount:], lists[listCount:]
	}
	return combined, nil
}

// value is the state of one key as a session sees it. The zero value is an absent key.
type value struct {
	info ObjectInfo
	// body is the whole body if its length equals info.Size.
	body []byte
	// storedKey is the key that has this body at the snapshot. It is empty for a transaction's put.
	storedKey string
	// uploadHandle has the body of a transaction's PutUpload.
	uploadHandle []byte
}

func (v *value) isPresent() bool { return v.info.Key != "" }

func (v *value) hasWholeBody() bool { return int64(len(v.body)) == v.info.Size }

// lookup is one key to read.
type lookup struct {
	key      string
	withBody bool
}

// readValues returns the value of each lookup and the first stored page of each listing, in one
// round trip where the limits allow. It records the stored keys that it read. The caller owns the
// returned bodies and maps.
func (s *session) readValues(ctx context.Context, lookups []lookup, lists []*quirev1.List) ([]value, []listPage, error) {
	values := make([]value, len(lookups))
	gets, indexes := make([]*quirev1.Get, 0, len(lookups)), make([]int, 0, len(lookups))
	for index, lookup := range lookups {
		storedKey := lookup.key
		if own, isWritten := s.overlay.GetValue(lookup.key); isWritten {
			values[index] = value{info: own.info, storedKey: own.storedKey}
			values[index].info.Metadata = maps.Clone(own.info.Metadata)
			if !lookup.withBody {
				continue
			}
			if own.storedKey == "" {
				values[index].body = slices.Clone(own.body)
				continue
			}
			storedKey = own.storedKey
		}
		gets, indexes = append(gets, &quirev1.Get{Key: storedKey, WithBody: lookup.withBody}), append(indexes, index)
	}
	response, err := s.sendReads(ctx, gets, lists)
	if err != nil {
		return nil, nil, err
	}
	for getIndex, stored := range response.gets {
		s.reads.AddKey(gets[getIndex].Key)
		if gets[getIndex].WithBody && stored.isPresent() && stored.hasWholeBody() {
			if err := verifyBodyDigest(&stored.info, sha256.Sum256(stored.body)); err != nil {
				return nil, nil, err
			}
		}
		if result := &values[indexes[getIndex]]; result.isPresent() {
			result.body = stored.body
		} else {
			*result = stored
		}
	}
	return values, response.pages, nil
}

func verifyBodyDigest(info *ObjectInfo, digest [sha256.Size]byte) error {
	if digest != info.SHA256 {
		return newError(CodeChecksumMismatch, "the body read for key %q has SHA-256 %x, expected %x", info.Key, digest, info.SHA256)
	}
	return nil
}

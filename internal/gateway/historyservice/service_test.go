package historyservice

import (
	"strconv"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

func TestDecodedMetadataOfAPageIsReserved(t *testing.T) {
	descriptor := object.Descriptor{Metadata: map[string]string{}}
	for index := range 1000 {
		descriptor.Metadata[strconv.Itoa(index)] = ""
	}
	events := make([]*retentionpb.Event, 20)
	for index := range events {
		events[index] = &retentionpb.Event{Key: "acme/a", Version: 1, Header: object.GetHeader(descriptor.Append(nil))}
	}
	for eventCount, expectsRefusal := range map[int]bool{1: false, len(events): true} {
		reservation := &admission.Reservation{Context: t.Context(), Queue: &admission.Queue{Capacity: maxPageBytes}}
		if _, err := describeEvents(reservation, events[:eventCount]); errcode.Has(err, errcode.TooLarge) != expectsRefusal || (err == nil) == expectsRefusal {
			t.Errorf("%d events returned %v, and expectsRefusal is %t", eventCount, err, expectsRefusal)
		}
	}
}

package publicapi

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestClassifyRequest(t *testing.T) {
	recursiveDelete := &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: "a/", Recursive: true}}}
	for name, test := range map[string]struct {
		message        sizedMessage
		class          admission.Class
		isContinuation bool
	}{
		"read":              {&quirev1.ReadRequest{}, admission.ClassRead, false},
		"first attempt":     {&quirev1.CommitRequest{GuardVersion: 5}, admission.ClassCommit, false},
		"commit in a turn":  {&quirev1.CommitRequest{TurnTicket: 1}, admission.ClassCommit, true},
		"resend in a group": {&quirev1.CommitRequest{GuardGroup: 1}, admission.ClassCommit, true},
		"recursive delete":  {&quirev1.CommitRequest{Writes: []*quirev1.Write{recursiveDelete}}, admission.ClassBulk, false},
		"large part":        {&quirev1.UploadPartRequest{Data: make([]byte, maxSmallCallBytes)}, admission.ClassBulk, false},
		"lease renewal":     {&quirev1.TakeTurnRequest{RenewedTicket: 1}, admission.ClassOther, true},
	} {
		if request := classifyRequest("", test.message, test.message.SizeVT()); request.Class != test.class || request.IsContinuation != test.isContinuation {
			t.Errorf("%s is classified as %+v, expected class %d and IsContinuation %t", name, request, test.class, test.isContinuation)
		}
	}
}

func TestOnlyLargePartsAndBodyReadsAreTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		message    sizedMessage
		isTransfer bool
	}{
		"large part":   {&quirev1.UploadPartRequest{Data: make([]byte, maxSmallCallBytes)}, true},
		"small part":   {&quirev1.UploadPartRequest{Data: make([]byte, 1)}, false},
		"whole body":   {&quirev1.ReadBodyRequest{}, true},
		"small range":  {&quirev1.ReadBodyRequest{Length: 1}, false},
		"large commit": {&quirev1.CommitRequest{Writes: slices.Repeat([]*quirev1.Write{{}}, maxSmallCallBytes)}, false},
	} {
		if request := classifyRequest("", test.message, test.message.SizeVT()); request.IsTransfer != test.isTransfer {
			t.Errorf("%s has IsTransfer %t, expected %t", name, request.IsTransfer, test.isTransfer)
		}
	}
}

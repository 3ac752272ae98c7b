package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

func TestImportRefusesInconsistentRows(t *testing.T) {
	attachBody := func(flags byte, previousVersion uint64) error {
		imported := row{version: 10, flags: flags, previous: object.Entry{Version: previousVersion, Descriptor: encodeVersionDescriptor(0)}}
		return AttachBody(&retentionpb.ArchivedRow{Key: "key", Version: imported.version, Value: imported.appendValue(nil)}, object.Entry{})
	}
	for name, err := range map[string]error{
		"the replaced version is the row's":  attachBody(flagPrevious, 10),
		"the replaced version is later":      attachBody(flagPrevious, 11),
		"an absent object is erased":         attachBody(flagPreviousErased, 0),
		"an erasure has a cluster's version": attachBody(flagErased|flagErasureVersions, 0),
	} {
		if !errcode.Has(err, errcode.InvalidArgument) {
			t.Errorf("%s: the error is %v, expected InvalidArgument", name, err)
		}
	}
	if err := attachBody(flagPrevious, 9); err != nil {
		t.Errorf("a consistent row is refused: %v", err)
	}
}

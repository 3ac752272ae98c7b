package s3gateway

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestPromotionMatchesAnOriginalThatARestoreRenumbered(t *testing.T) {
	original := quire.ObjectVersion{ObjectInfo: quire.ObjectInfo{Key: "bucket/a", Version: 10, ChangeTime: time.UnixMilli(1000)}}
	copied := original
	copied.Version, copied.ChangeTime = 31, time.UnixMilli(3000)
	copied.Metadata = map[string]string{promotionName: newObjectVersion(original, 0).formatPromotion(30)}
	renumbered, rewritten := original, original
	renumbered.Version, rewritten.Version, rewritten.ChangeTime = 20, 20, time.UnixMilli(2000)
	for index, previous := range []quire.ObjectVersion{original, renumbered, rewritten} {
		if actual, expected := newObjectVersion(copied, 25).isPromotionOf(newObjectVersion(previous, 0)), index < 2; actual != expected {
			t.Errorf("isPromotionOf(%+v) is %t, expected %t", previous, actual, expected)
		}
	}
}

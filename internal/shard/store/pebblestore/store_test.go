package pebblestore

import (
	"testing"

	"github.com/palisade-docs/quire/internal/shard/store/storetest"
)

func TestConformance(t *testing.T) { storetest.Run(t, Open) }

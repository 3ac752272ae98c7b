package pebblestore

import (
	"testing"

	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

func TestConformance(t *testing.T) { storetest.Run(t, Open) }

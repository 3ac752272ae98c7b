package codingtest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestMain(m *testing.M) {
	scenario.RunTests(m, "TestCodedBodiesSurviveAZoneAndAreDecoded")
}

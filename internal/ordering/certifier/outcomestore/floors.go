package outcomestore

import "github.com/palisade-docs/quire/internal/base/keyspace"

// Floors are the oldest versions whose decisions are visible, for each kind of id. Chosen is at or
// below Generated.
type Floors struct {
	Generated, Chosen keyspace.Version
}

func (f Floors) isVisible(it item) bool {
	if it.key.isChosen() {
		return it.value.Version >= f.Chosen
	}
	return it.value.Version >= f.Generated
}

// GetFloors returns the current floors.
func (s *Store) GetFloors() Floors {
	return Floors{Generated: s.generatedFloor.Load(), Chosen: s.chosenFloor.Load()}
}

func (s *Store) setFloors(floors Floors) {
	s.generatedFloor.Store(floors.Generated)
	s.chosenFloor.Store(floors.Chosen)
}

func (s *Store) raiseFloors(floors Floors) {
	if current := s.GetFloors(); floors != current {
		s.setFloors(Floors{Generated: max(current.Generated, floors.Generated), Chosen: max(current.Chosen, floors.Chosen)})
	}
}

package membership

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// fencedContactTimeout ends a contact. It exceeds the intervals of probes and exchanges.
	fencedContactTimeout = 5 * time.Second
	// minFencedDuration exceeds the time in which a peer adopts the recoveries of a leader.
	minFencedDuration     = 5 * time.Second
	maxFencedContactCount = 16
)

// fencedContacts has the peers of this cluster that keep showing another set of recoveries. It serves only the status.
type fencedContacts struct {
	mutex    sync.Mutex
	contacts map[string]fencedContact
}

type fencedContact struct{ firstSeenAt, lastSeenAt time.Time }

// recordContact notes whether the peer at address has shown another set of recoveries.
func (c *fencedContacts) recordContact(address string, isFenced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.contacts, func(key string, contact fencedContact) bool {
		return key == address && !isFenced || time.Since(contact.lastSeenAt) > fencedContactTimeout
	})
	if contact, exists := c.contacts[address]; exists {
		c.contacts[address] = fencedContact{contact.firstSeenAt, time.Now()}
	} else if isFenced && len(c.contacts) < maxFencedContactCount {
		c.contacts[address] = fencedContact{time.Now(), time.Now()}
	}
}

// listAddresses returns the sorted addresses of the current contacts that have lasted for minFencedDuration.
func (c *fencedContacts) listAddresses() (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, contact := range c.contacts {
		if time.Since(contact.lastSeenAt) <= fencedContactTimeout && contact.lastSeenAt.Sub(contact.firstSeenAt) >= minFencedDuration {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// ListFencedAddresses returns NodeReport.FencedAddresses.
func (f *Fence) ListFencedAddresses() []string { return f.member.fencedContacts.listAddresses() }

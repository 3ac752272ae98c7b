package builder

import (
	"context"
	"sync"
)

// tenantSlots is a semaphore of which each tenant, over all partitions of the node, leaves one slot to the others.
type tenantSlots struct {
	shared semaphore

	mutex  sync.Mutex
	quotas map[string]*tenantQuota
}

type tenantQuota struct {
	slots semaphore
	// referenceCount counts the holders and the waiters.
	referenceCount int
}

// newTenantSlots requires a slotCount of at least 2.
func newTenantSlots(slotCount int) *tenantSlots {
	return &tenantSlots{shared: make(semaphore, slotCount), quotas: map[string]*tenantQuota{}}
}

func (s *tenantSlots) getTenantLimit() int { return cap(s.shared) - 1 }

// addReferences adds change to the referenceCount of tenant, and returns its semaphore.
func (s *tenantSlots) addReferences(tenant string, change int) semaphore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	quota := s.quotas[tenant]
	if quota == nil {
		quota = &tenantQuota{slots: make(semaphore, s.getTenantLimit())}
		s.quotas[tenant] = quota
	}
	if quota.referenceCount += change; quota.referenceCount == 0 {
		delete(s.quotas, tenant)
	}
	return quota.slots
}

func (s *tenantSlots) acquireSlot(ctx context.Context, tenant string) error {
	if err := s.addReferences(tenant, 1).acquire(ctx); err != nil {
		s.addReferences(tenant, -1)
		return err
	}
	err := s.shared.acquire(ctx)
	if err != nil {
		s.addReferences(tenant, -1).release()
	}
	return err
}

func (s *tenantSlots) releaseSlot(tenant string) {
	s.shared.release()
	s.addReferences(tenant, -1).release()
}

package main

import (
	"testing"

	"github.com/palisade-docs/quire/bench/peers/internal/peertest"
)

func TestGuardedTransactions(t *testing.T) { peertest.RunAuditedWorkload(t, "etcd") }

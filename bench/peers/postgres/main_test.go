package main

import (
	"testing"

	"github.com/palisade-docs/quire/bench/peers/internal/peertest"
)

func TestFolderLocks(t *testing.T) { peertest.RunAuditedWorkload(t, "postgres-locks") }

func TestSerializable(t *testing.T) { peertest.RunAuditedWorkload(t, "postgres-serializable") }

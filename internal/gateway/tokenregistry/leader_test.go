package tokenregistry

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// newLimitedLeader returns a Leader with an empty table, whose smallest member has memoryBytes.
func newLimitedLeader(memoryBytes int64) Leader {
	table := tokentable.Decode(nil)
	return Leader{
		ReadTable: func(context.Context) (*tokentable.Table, error) { return table, nil },
		ApplyChange: func(_ context.Context, change *topologypb.TokenChange) (_ *tokentable.Table, err error) {
			table, err = table.ApplyChange(change, &topologypb.ClusterMap{}, 0)
			return table, err
		},
		GetMemoryLimits: func() topology.MemoryLimits {
			return topology.MemoryLimits{Voter: topology.MemoryLimit{NodeID: 1, ByteCount: 1 << 30}, StorageNode: topology.MemoryLimit{NodeID: 2, ByteCount: memoryBytes}}
		},
	}
}

func TestTokensAreLimitedByTheSmallestMembersMemory(t *testing.T) {
	const memoryBytes, maxTableBytes = 8 << 20, 4 << 20
	for name, test := range map[string]struct {
		paddingBytes int
		isRevoked    bool
	}{"valid": {0, false}, "valid with long prefixes": {1000, false}, "former": {0, true}, "former with long prefixes": {1000, true}} {
		t.Run(name, func(t *testing.T) {
			initialBytes, leader := measureLiveBytes(), newLimitedLeader(memoryBytes)
			createToken := func(index int, requestID, replacedID string) (*topologypb.AccessToken, error) {
				token := &topologypb.AccessToken{Prefix: fmt.Sprint(index, strings.Repeat("p", test.paddingBytes), "/"), Rights: uint32(auth.RightWrite), RequestId: requestID}
				return leader.createToken(t.Context(), &topologypb.TokenCreation{Token: token, ReplacedId: replacedID})
			}
			first, err := createToken(0, "first", "")
			for index := 1; err == nil && index < memoryBytes/1000; index++ {
				var created *topologypb.AccessToken
				if created, err = createToken(index, fmt.Sprint(index), ""); err == nil && test.isRevoked {
					_, err = leader.ApplyChange(t.Context(), newRevocation(created.AccessKeyId))
				}
			}
			if tableBytes := measureLiveBytes() - initialBytes; !errcode.Has(err, errcode.TooLarge) || tableBytes > maxTableBytes || tableBytes < memoryBytes/10 {
				t.Fatalf("the last creation returned %v at %d bytes, expected too_large between %d and %d", err, tableBytes, memoryBytes/10, maxTableBytes)
			}
			if resent, err := createToken(0, "first", ""); err != nil || resent.AccessKeyId != first.AccessKeyId {
				t.Errorf("a resend at the limit returned %v and error %v, expected token %s", resent, err, first.AccessKeyId)
			}
			if _, err := createToken(0, "replacement", first.AccessKeyId); err != nil {
				t.Errorf("a replacement at the limit returned %v", err)
			}
		})
	}
}

func TestImportedTokensAreLimitedByTheSmallestMembersMemory(t *testing.T) {
	const memoryBytes, pageTokenCount = 1 << 20, 50
	leader := newLimitedLeader(memoryBytes)
	var pages []*topologypb.TokenChange
	var err error
	for err == nil && len(pages) < memoryBytes/1000/pageTokenCount {
		request := &topologypb.OwnerImport{}
		for range pageTokenCount {
			request.Principals = append(request.Principals, &topologypb.AccessToken{AccessKeyId: auth.GenerateAccessKeyID()})
		}
		pages = append(pages, &topologypb.TokenChange{Kind: &topologypb.TokenChange_OwnerImport{OwnerImport: request}})
		_, err = leader.changeTokens(t.Context(), pages[len(pages)-1])
	}
	if importedCount := (len(pages) - 1) * pageTokenCount; !errcode.Has(err, errcode.TooLarge) || importedCount < memoryBytes*45/100/950 {
		t.Fatalf("the import returned %v after %d tokens, expected too_large above the limit of the creations", err, importedCount)
	}
	if _, err := leader.changeTokens(t.Context(), pages[0]); err != nil {
		t.Errorf("a repeated page at the limit returned %v", err)
	}
}

func TestOwnBackupOfAFullTableImportsOnlyWhatTheTableLacks(t *testing.T) {
	leader, request := newLimitedLeader(1<<20), &topologypb.OwnerImport{}
	for index := 0; ; index++ {
		token := &topologypb.AccessToken{Prefix: fmt.Sprint(index, "/"), Rights: uint32(auth.RightWrite), RequestId: fmt.Sprint(index)}
		created, err := leader.createToken(t.Context(), &topologypb.TokenCreation{Token: token})
		if err != nil {
			break
		}
		request.Principals = append(request.Principals, created.CloneVT())
	}
	owner := request.Principals[0]
	owner.HasNoChosenIds = false
	if _, err := leader.changeTokens(t.Context(), &topologypb.TokenChange{Kind: &topologypb.TokenChange_OwnerImport{OwnerImport: request}}); err != nil {
		t.Fatal(err)
	}
	if table, _ := leader.ReadTable(t.Context()); table.FindPrincipal(owner.AccessKeyId).HasNoChosenIds {
		t.Error("the import has omitted an id owner whose own row is none")
	}
}

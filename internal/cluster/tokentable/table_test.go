package tokentable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func formatAccessKeyID(number int) string { return fmt.Sprintf("QK%018d", number) }

func createToken(table *Table, number int, ttlMs, timeMs uint64) (*Table, error) {
	token := &Token{AccessKeyId: formatAccessKeyID(number), RequestId: fmt.Sprint(number), Prefix: fmt.Sprint(number%7, "/"), Rights: uint32(auth.RightWrite), TtlMs: ttlMs}
	return table.ApplyChange(&topologypb.TokenChange{Kind: &topologypb.TokenChange_Creation{Creation: &topologypb.TokenCreation{Token: token}}}, &topologypb.ClusterMap{}, timeMs)
}

func revokeToken(table *Table, number int) (*Table, error) {
	revocation := &topologypb.TokenRevocation{AccessKeyIds: []string{formatAccessKeyID(number)}}
	return table.ApplyChange(&topologypb.TokenChange{Kind: &topologypb.TokenChange_Revocation{Revocation: revocation}}, nil, 0)
}

func TestTableMatchesAModelWithinItsLimits(t *testing.T) {
	const maxRowCount = 20
	random, table, expiries, refusalCount := rand.New(rand.NewPCG(1, 2)), Decode(nil), map[string]uint64{}, 0
	for step := 1; step < 3000; step++ {
		table.maxRowCount = maxRowCount
		previous, previousRows, timeMs := table, table.Encode().CloneVT(), uint64(step)
		var err error
		if number := step - random.IntN(60); random.IntN(2) == 0 {
			table, err = revokeToken(table, number)
			if _, isValid := expiries[formatAccessKeyID(number)]; isValid != (err == nil) {
				t.Fatalf("step %d: the revocation returned %v, and isValid is %t", step, err, isValid)
			}
			delete(expiries, formatAccessKeyID(number))
		} else {
			ttlMs := 1 + random.Uint64N(150)
			if table, err = createToken(table, step, ttlMs, timeMs); err == nil {
				expiries[formatAccessKeyID(step)] = timeMs + ttlMs
			} else if refusalCount++; !errcode.Has(err, errcode.TooLarge) || len(expiries) != maxRowCount {
				t.Fatalf("step %d: the creation returned %v with %d tokens", step, err, len(expiries))
			}
		}
		table = table.ExpireTokens(timeMs)
		for id, expiry := range expiries {
			if IsValid(table.FindToken(id)) != (expiry > timeMs) {
				t.Fatalf("step %d: token %v, expected the expiry %d", step, table.FindToken(id), expiry)
			} else if expiry <= timeMs {
				delete(expiries, id)
			}
		}
		if validCount, rowCount := len(slices.Collect(table.ListValid(0))), len(table.Encode().GetTokens()); validCount != len(expiries) || validCount > maxRowCount || rowCount > 2*maxRowCount {
			t.Fatalf("step %d: %d of %d rows are valid, expected %d", step, validCount, rowCount, len(expiries))
		}
		if !proto.Equal(previous.Encode(), previousRows) {
			t.Fatalf("step %d changed the previous table", step)
		}
		if step%10 == 0 {
			table = Decode(table.Encode())
		}
	}
	if refusalCount == 0 || table.HasChangesSince(1) || !table.HasChangesSince(table.GetRevision()-maxRowCount) {
		t.Errorf("refusalCount is %d, and the table dropped revision %d of %d", refusalCount, table.droppedRevision, table.revision)
	}
}

func TestMigrationKeepsMapTokensWhichBelongToTheFirstKey(t *testing.T) {
	valid, former := &Token{AccessKeyId: formatAccessKeyID(1)}, &Token{AccessKeyId: formatAccessKeyID(2), Prefix: "2/", Rights: uint32(auth.RightWrite)}
	table := Decode(nil).ApplyMapChange(&topologypb.ClusterMap{AccessTokens: []*Token{valid}, FormerTokens: []*Token{former}}, &topologypb.ClusterMap{HasMigratedTokens: true})
	if _, err := createToken(table, 9, 0, 0); !errcode.Has(err, errcode.AlreadyExists) || IsValid(table.FindToken(former.AccessKeyId)) {
		t.Errorf("a token with the prefix of the former id owner returned %v, expected already_exists", err)
	}
	for _, fingerprint := range []uint64{1, 3} {
		var err error
		table, err = table.ApplyChange(&topologypb.TokenChange{Kind: &topologypb.TokenChange_AdoptedFingerprint{AdoptedFingerprint: fingerprint}}, nil, 0)
		if token := table.FindToken(valid.AccessKeyId); err != nil || !IsValid(token) || token.KeyFingerprint != 1 {
			t.Errorf("the token is %v with error %v, expected a valid one with fingerprint 1", token, err)
		}
	}
}

func BenchmarkCreateAndRevoke(b *testing.B) {
	for _, tokenCount := range []int{100, 100_000} {
		table := Decode(nil)
		for number := range tokenCount {
			table, _ = createToken(table, number, 1000, 0)
		}
		b.Run(fmt.Sprint(tokenCount), func(b *testing.B) {
			for b.Loop() {
				next, _ := createToken(table, tokenCount, 1000, 0)
				if _, err := revokeToken(next, tokenCount); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

package membershiptest

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runDroppedRevocation calls test after a recovery without holderIndex, which alone knows the revocation of revoked.
func runDroppedRevocation(t *testing.T, test func(f *fixture, revoked, valid quire.Token)) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		revoked, valid := f.createSeparateToken(), f.createSeparateToken()
		time.Sleep(3 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(3 * time.Second)
		image := f.CopyDisk(revertedIndex)
		f.requireNoError(f.Connect(holderIndex).RevokeToken(t.Context(), revoked.AccessKeyID))
		f.recoverFromImage(image)
		f.expectConnectResult(revoked, quire.ErrUnavailable)
		f.requireCommit(f.Connect(laggingIndex))
		f.expectConnectResult(f.createSeparateToken(), nil)
		f.expectConnectResult(revoked, quire.ErrUnavailable)
		if _, err := f.Connect(laggingIndex).LookupToken(t.Context(), revoked.AccessKeyID); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("LookupToken returned %v, expected unavailable", err)
		}
		f.expectSuspensionNotice(true)
		test(f, revoked, valid)
		f.expectConnectResult(valid, nil)
		f.expectConnectResult(revoked, quire.ErrUnauthenticated)
		f.expectSuspensionNotice(false)
	})
}

func (f *fixture) createSeparateToken() quire.Token {
	f.t.Helper()
	token, err := f.Connect(laggingIndex).CreateToken(f.t.Context(), quire.TokenOptions{Separate: true})
	f.requireNoError(err)
	return token
}

func (f *fixture) connectWithToken(token quire.Token) error {
	config := f.GetClientConfig(laggingIndex, revertedIndex)
	config.Token = token.Secret
	client, err := quire.Connect(f.t.Context(), config)
	if err == nil {
		client.Close()
	}
	return err
}

func (f *fixture) expectConnectResult(token quire.Token, expected error) {
	f.t.Helper()
	if err := f.connectWithToken(token); !errors.Is(err, expected) {
		f.t.Errorf("Connect with token %s returned %v, expected %v", token.AccessKeyID, err, expected)
	}
}

func (f *fixture) expectSuspensionNotice(expected bool) {
	f.t.Helper()
	notices := f.getStatus().Notices
	if slices.ContainsFunc(notices, func(notice string) bool { return strings.Contains(notice, "quire token confirm") }) != expected {
		f.t.Errorf("the notices are %q, expected one about suspended tokens: %t", notices, expected)
	}
}

func TestRecoverySuspendsTokensUntilEveryMemberHasRejoined(t *testing.T) {
	runDroppedRevocation(t, func(f *fixture, revoked, _ quire.Token) {
		f.Restart(holderIndex)
		for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(10 * time.Millisecond) {
			if err := f.connectWithToken(revoked); errors.Is(err, quire.ErrUnauthenticated) {
				break
			} else if err == nil || time.Now().After(deadline) {
				f.t.Fatalf("Connect with the revoked token returned %v, expected unauthenticated", err)
			}
		}
		f.waitUntilSettled(3)
		time.Sleep(3 * time.Second)
	})
}

func TestRecoveryWithALostMemberSuspendsTokensUntilTheyAreConfirmed(t *testing.T) {
	runDroppedRevocation(t, func(f *fixture, revoked, valid quire.Token) {
		f.WipeDisk(holderIndex)
		f.Restart(holderIndex)
		f.waitUntilSettled(3)
		f.expectConnectResult(valid, quire.ErrUnavailable)
		admin := f.Connect()
		f.requireNoError(admin.RevokeToken(f.t.Context(), revoked.AccessKeyID))
		f.requireNoError(admin.ConfirmTokens(f.t.Context()))
	})
}

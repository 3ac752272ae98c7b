package upgradetest

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func (f *rotationFixture) createToken() quire.Token {
	token, err := f.Connect().CreateToken(f.t.Context(), quire.TokenOptions{})
	requireNoError(f.t, err)
	return token
}

func (f *rotationFixture) beginRotation() {
	f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
	_, err := f.Connect().RotateKey(f.t.Context())
	requireNoError(f.t, err)
}

func (f *rotationFixture) requireTokenError(token quire.Token, expected error) {
	f.t.Helper()
	if _, err := f.connectWithToken(token.Secret, f.previousKey, f.nextKey); !errors.Is(err, expected) {
		f.t.Fatalf("the token got error %v, expected %v", err, expected)
	}
}

func TestKeyFileWithoutThePreviousKeySuspendsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRotationFixture(t)
		token := f.createToken()
		f.beginRotation()
		f.writeKeyFiles(auth.ClusterKeys{f.nextKey}, 0, 1, 2)
		time.Sleep(20 * time.Second)
		f.requireTokenError(token, nil)
	})
}

func TestRestartWithTheNextKeySuspendsOnlyTheTokensOfThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRotationFixture(t)
		previousToken := f.createToken()
		f.beginRotation()
		nextToken := f.createToken()

		f.restartWithKey(f.previousKey)
		f.requireTokenError(previousToken, nil)
		f.restartWithKey(f.nextKey)
		f.requireTokenError(previousToken, quire.ErrUnauthenticated)
		f.requireTokenError(nextToken, nil)

		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		time.Sleep(5 * time.Second)
		f.requireTokenError(previousToken, quire.ErrUnavailable)
		f.requireTokenError(nextToken, nil)
		requireNoError(t, f.Connect().ConfirmTokens(t.Context()))
		time.Sleep(5 * time.Second)
		f.requireTokenError(previousToken, nil)
	})
}

func TestRestartWithAThirdKeySuspendsTheTokensOfBothKeysOfARotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRotationFixture(t)
		previousToken := f.createToken()
		f.beginRotation()
		nextToken := f.createToken()
		thirdKey, err := auth.GenerateClusterKey()
		requireNoError(t, err)
		f.restartWithKey(thirdKey)
		f.restartWithKey(f.previousKey)
		f.requireTokenError(previousToken, quire.ErrUnavailable)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		time.Sleep(5 * time.Second)
		f.requireTokenError(nextToken, quire.ErrUnavailable)
	})
}

func TestKnownIssueRestartWithThePreviousKeySuspendsNoTokenOfTheNextOne(t *testing.T) {
	knownissue.ExpectFailure(t, "the token got error <nil>")
	synctest.Test(t, func(t *testing.T) {
		f := startRotationFixture(t)
		f.createToken()
		f.beginRotation()
		nextToken := f.createToken()
		f.restartWithKey(f.previousKey)
		f.requireTokenError(nextToken, quire.ErrUnauthenticated)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		time.Sleep(5 * time.Second)
		f.requireTokenError(nextToken, quire.ErrUnavailable)
	})
}

func TestKnownIssueOldClusterKeyRevivesTokensBeforeTheUpgradeIsFinalized(t *testing.T) {
	knownissue.ExpectFailure(t, "the token got error <nil>")
	synctest.Test(t, func(t *testing.T) {
		f := startRotationFixture(t, func(config *node.Config) {
			config.InitialClusterVersion = release.BaseClusterVersion
		})
		token := f.createToken()
		f.restartWithKey(f.nextKey)
		f.restartWithKey(f.previousKey)
		f.requireTokenError(token, quire.ErrUnavailable)
	})
}

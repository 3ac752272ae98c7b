package upgradetest

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

type rotationFixture struct {
	*testcluster.Cluster
	t                    *testing.T
	previousKey, nextKey *auth.ClusterKey
	keyFiles             [4]atomic.Pointer[auth.ClusterKeys]
	failures             chan error
}

func startRotationFixture(t *testing.T, nodeOptions ...func(*node.Config)) *rotationFixture {
	previousKey, previousErr := auth.GenerateClusterKey()
	nextKey, nextErr := auth.GenerateClusterKey()
	requireNoError(t, errors.Join(previousErr, nextErr))
	f := &rotationFixture{t: t, previousKey: previousKey, nextKey: nextKey, failures: make(chan error, 8)}
	f.writeKeyFiles(auth.ClusterKeys{previousKey}, 0, 1, 2)
	f.Cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: 3, OnNodeFailure: func(_ int, err error) { f.failures <- err },
		ConfigureNode: func(index int, config *node.Config) {
			config.ClusterKey = (*f.keyFiles[index].Load())[0]
			config.ReadClusterKeys = func() (auth.ClusterKeys, error) { return *f.keyFiles[index].Load(), nil }
			for _, applyOption := range nodeOptions {
				applyOption(config)
			}
		},
		ConfigureClient: func(config *quire.Config) {
			config.CACertificate, config.Token = auth.ClusterKeys{previousKey, nextKey}.GetRootCredentials()
		},
	})
	return f
}

func (f *rotationFixture) writeKeyFiles(keys auth.ClusterKeys, indexes ...int) {
	for _, index := range indexes {
		f.keyFiles[index].Store(&keys)
	}
}

func (f *rotationFixture) connectWithToken(token string, trustedKeys ...*auth.ClusterKey) (*quire.Client, error) {
	config := f.GetClientConfig()
	config.CACertificate, _ = auth.ClusterKeys(trustedKeys).GetRootCredentials()
	config.Token, config.Timeout = token, 3*time.Second
	client, err := quire.Connect(f.t.Context(), config)
	if err == nil {
		f.t.Cleanup(func() { _ = client.Close() })
	}
	return client, err
}

func TestKeyRotationFailsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		root := f.Connect()
		rootLoad := startLoad(t, root, 100*time.Millisecond, "root/")
		oldToken, err := root.CreateToken(ctx, quire.TokenOptions{})
		requireNoError(t, err)
		oldClient, err := f.connectWithToken(oldToken.Secret, f.previousKey)
		requireNoError(t, err)
		oldLoad := startLoad(t, oldClient, 100*time.Millisecond, "old/")
		upload, err := root.Upload(ctx, bytes.NewReader(make([]byte, 100_000)))
		requireNoError(t, err)

		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1)
		requireMessage(t, root.RetirePreviousKey(ctx), "no rotation has begun")
		_, err = root.RotateKey(ctx)
		requireMessage(t, err, "files of nodes [3] do not hold")
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 2, 3)
		for range 2 {
			if ids, err := root.RotateKey(ctx); err != nil || !slices.Equal(ids, []string{oldToken.AccessKeyID}) {
				t.Fatalf("RotateKey returned tokens %v and error %v, expected %s", ids, err, oldToken.AccessKeyID)
			}
		}
		_, err = root.Transact(ctx, func(tx *quire.Tx) error {
			tx.PutUpload("upload", upload)
			return nil
		})
		requireNoError(t, err)
		newToken, err := root.CreateToken(ctx, quire.TokenOptions{Replaces: oldToken.AccessKeyID})
		requireNoError(t, err)
		f.Restart(0)
		f.WaitUntilHealthy(time.Minute)
		_, err = f.connectWithToken(oldToken.Secret, f.previousKey)
		requireNoError(t, err)
		if found, err := root.LookupToken(ctx, oldToken.AccessKeyID); err != nil || found.Secret != oldToken.Secret {
			t.Fatalf("LookupToken returned another secret, or error %v", err)
		}
		newClient, err := f.connectWithToken(newToken.Secret, f.previousKey, f.nextKey)
		requireNoError(t, err)
		newLoad := startLoad(t, newClient, 100*time.Millisecond, "new/")
		oldLoad.tasks.Stop()

		requireMessage(t, root.RetirePreviousKey(ctx), oldToken.AccessKeyID)
		requireNoError(t, errors.Join(root.RevokeToken(ctx, oldToken.AccessKeyID), root.RetirePreviousKey(ctx), root.RetirePreviousKey(ctx)))
		f.AddNode()
		f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy && len(status.Nodes) == 4 })
		rootLoad.tasks.Stop()
		newLoad.tasks.Stop()
		if len(f.failures) > 0 {
			t.Errorf("a node failed: %v", <-f.failures)
		}
	})
}

func (f *rotationFixture) restartWithKey(key *auth.ClusterKey) {
	f.CutPower(0, 1, 2)
	f.writeKeyFiles(auth.ClusterKeys{key}, 0, 1, 2)
	for index := range 3 {
		f.Restart(index)
	}
	time.Sleep(20 * time.Second)
}

func TestOrderOfTheKeyFileSelectsNoKey(t *testing.T) {
	doNothing, waitForTheLeader := func(*rotationFixture) {}, func(*rotationFixture) { time.Sleep(5 * time.Second) }
	testOrderOfTheKeyFile(t, doNothing, doNothing)
	// The restart with another key is undone before a token is created.
	testOrderOfTheKeyFile(t, doNothing, func(f *rotationFixture) {
		f.restartWithKey(f.nextKey)
		f.CutPower(0, 1, 2)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		for index := range 3 {
			f.Restart(index)
		}
		f.WaitUntilHealthy(time.Minute)
		requireNoError(f.t, f.Connect().ConfirmTokens(f.t.Context()))
	})
	// The token is that of a new key.
	testOrderOfTheKeyFile(t, func(f *rotationFixture) {
		f.previousKey, f.nextKey = f.nextKey, f.previousKey
		f.restartWithKey(f.previousKey)
	}, waitForTheLeader)
	// The new key ends a rotation between two others.
	testOrderOfTheKeyFile(t, func(f *rotationFixture) {
		abandonedKey, err := auth.GenerateClusterKey()
		requireNoError(t, err)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, abandonedKey}, 0, 1, 2)
		_, err = f.Connect().RotateKey(f.t.Context())
		requireNoError(t, err)
		f.previousKey, f.nextKey = f.nextKey, f.previousKey
		f.restartWithKey(f.previousKey)
	}, waitForTheLeader)
}

func testOrderOfTheKeyFile(t *testing.T, beforeToken, afterToken func(*rotationFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		beforeToken(f)
		token, err := f.Connect().CreateToken(ctx, quire.TokenOptions{})
		requireNoError(t, err)
		afterToken(f)
		f.writeKeyFiles(auth.ClusterKeys{f.nextKey, f.previousKey}, 0, 1, 2)
		for index := range 3 {
			f.Restart(index)
			f.WaitUntilHealthy(time.Minute)
		}
		root := f.Connect()
		_, err = root.CreateToken(ctx, quire.TokenOptions{})
		requireNoError(t, err)
		time.Sleep(time.Second)
		_, err = f.connectWithToken(token.Secret, f.previousKey)
		requireNoError(t, err)
		if ids, err := root.RotateKey(ctx); err != nil || len(ids) != 2 {
			t.Fatalf("RotateKey returned tokens %v and error %v, expected both", ids, err)
		}
	})
}

func TestImageFromBeforeARotationRejoinsWithBothKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		root, image := f.Connect(), f.CopyDisk(2)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		_, err := root.RotateKey(ctx)
		requireNoError(t, errors.Join(err, root.RetirePreviousKey(ctx)))
		f.Kill(2)
		f.ReplaceDisk(2, image)
		f.Restart(2)
		time.Sleep(10 * time.Second)
		f.WaitUntilHealthy(time.Minute)
	})
}

func TestRetiredKeyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		root := f.Connect()
		oldRoot, err := f.connectWithToken(f.previousKey.GetRootToken(), f.previousKey, f.nextKey)
		requireNoError(t, err)
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		running := startLoad(t, root, 20*time.Millisecond, "root/")
		requireMessage(t, root.RetirePreviousKey(ctx), "no rotation has begun")
		_, err = root.RotateKey(ctx)
		requireNoError(t, errors.Join(err, root.RetirePreviousKey(ctx)))
		if running.tasks.Stop(); running.maxRoundDurations[0] > 300*time.Millisecond {
			t.Errorf("a round of a client with both keys took %v of simulated time, expected an immediate reconnect", running.maxRoundDurations[0])
		}
		for range 2 {
			if _, err := oldRoot.List(ctx, ""); !errors.Is(err, quire.ErrUnauthenticated) {
				t.Errorf("the retired root token got error %v, expected unauthenticated", err)
			}
			f.CutPower(0, 1, 2)
			for index := range 3 {
				f.Restart(index)
			}
		}
		_, err = f.connectWithToken(f.nextKey.GetRootToken(), f.nextKey)
		requireNoError(t, err)

		f.writeKeyFiles(auth.ClusterKeys{f.previousKey}, 2, 3)
		f.AddNode()
		time.Sleep(5 * time.Second)
		f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy && len(status.Nodes) == 3 })
		f.Restart(2)
		requireMessage(t, <-f.failures, "has retired every key")
	})
}

func TestRecoveryFromAnEarlierImageRevivesNoRetiredKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		root, bothKeys := f.Connect(), auth.ClusterKeys{f.previousKey, f.nextKey}
		f.writeKeyFiles(bothKeys, 0, 1, 2)
		_, err := root.RotateKey(ctx)
		requireNoError(t, err)
		firstImage, secondImage := f.CopyDisk(0), f.CopyDisk(1)
		requireNoError(t, root.RetirePreviousKey(ctx))
		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, firstImage)
		f.ReplaceDisk(1, secondImage)
		forceRecovery := func() error {
			f.Restart(0)
			f.Restart(1)
			time.Sleep(10 * time.Second)
			admin := f.Connect(0)
			plan, err := admin.PlanRecovery(ctx)
			requireNoError(t, err)
			return admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...)
		}
		requireMessage(t, forceRecovery(), "accept several cluster keys")
		f.writeKeyFiles(auth.ClusterKeys{f.nextKey}, 0, 1)
		requireNoError(t, forceRecovery())

		// Only the third node knows of the retirement, and its file still has both keys.
		f.Restart(2)
		time.Sleep(10 * time.Second)
		f.writeKeyFiles(bothKeys, 0, 1)
		f.Restart(2)
		f.WaitUntilHealthy(time.Minute)
		time.Sleep(time.Second)
		if _, err := f.connectWithToken(f.previousKey.GetRootToken(), bothKeys...); !errors.Is(err, quire.ErrUnauthenticated) {
			t.Errorf("the retired root token got error %v, expected unauthenticated", err)
		}
	})
}

func TestRotationIsRefusedBesideAThirdKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startRotationFixture(t), t.Context()
		root := f.Connect()
		thirdKey, err := auth.GenerateClusterKey()
		requireNoError(t, err)
		rotateKey := func(keys ...*auth.ClusterKey) error {
			f.writeKeyFiles(keys, 0, 1, 2)
			_, err := root.RotateKey(ctx)
			return err
		}
		requireMessage(t, rotateKey(f.previousKey, thirdKey, f.nextKey), "third key")
		requireNoError(t, rotateKey(f.previousKey, f.nextKey))
		requireMessage(t, rotateKey(f.previousKey, thirdKey), "third key")
		requireMessage(t, rotateKey(f.previousKey, f.nextKey, thirdKey), "third key")
		requireMessage(t, root.RetirePreviousKey(ctx), "third key")
		f.writeKeyFiles(auth.ClusterKeys{f.previousKey, f.nextKey}, 0, 1, 2)
		requireNoError(t, root.RetirePreviousKey(ctx))
		requireNoError(t, rotateKey(f.nextKey, thirdKey))
	})
}

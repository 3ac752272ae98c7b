package retentiontest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

func (f *fixture) connectWithOptions(options quire.TokenOptions) (client *quire.Client, accessKeyID string) {
	token, config := requireValue(f.client.CreateToken(f.Context(), options)), f.cluster.GetClientConfig()
	config.Token = token.Secret
	client = requireValue(quire.Connect(api.WithHiddenWrites(f.Context()), config))
	f.Cleanup(func() { _ = client.Close() })
	return client, token.AccessKeyID
}

func (f *fixture) listAuditedWrites(client *quire.Client, filter quire.WriteFilter) (lines []string, err error) {
	for written, err := range client.ListWrites(f.Context(), filter) {
		if err != nil {
			return nil, err
		}
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(written.Principal, written.Operation, written.Key, written.MovedFrom)))
	}
	return lines, nil
}

func (f *fixture) listActions(client *quire.Client, filter quire.ActionFilter) (lines []string, err error) {
	for action, err := range client.ListAdminActions(f.Context(), filter) {
		if err != nil {
			return nil, err
		}
		lines = append(lines, action.Principal+" "+action.Method+" "+action.Result)
	}
	return lines, nil
}

func (f *fixture) requireLines(actual []string, expected ...string) {
	if f.Helper(); !slices.Equal(actual, expected) {
		f.Fatalf("the audit log is %q, expected %q", actual, expected)
	}
}

func TestAuditLogHasEachWriteInCommitOrder(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, early := f.Context(), f.putText("a/z", "before the retention")
		f.requireError(getError(f.listAuditedWrites(f.client, quire.WriteFilter{Prefix: "a/"})), quire.ErrSnapshotTooOld, "no retention")
		f.setRetention("", time.Hour)
		tenant, id := f.connectWithOptions(quire.TokenOptions{Prefix: "a/"})
		first := requireValue(tenant.Put(ctx, "a/z", nil)).Version
		f.putText("b/secret", "")
		moved := requireValue(f.client.Move(ctx, "b/secret", "a/m")).Version
		requireValue(tenant.Move(ctx, "a/z", "a/b"))
		f.passReadWindow()

		listWrites := func(filter quire.WriteFilter) []string { return requireValue(f.listAuditedWrites(tenant, filter)) }
		f.requireLines(listWrites(quire.WriteFilter{Prefix: "a/"}), id+" overwrite a/z", "root create a/m", id+" create a/b a/z", id+" delete a/z")
		f.requireLines(listWrites(quire.WriteFilter{Prefix: "a/", Principal: "root"}), "root create a/m")
		f.requireLines(requireValue(f.listAuditedWrites(f.client, quire.WriteFilter{After: first, Through: moved})), "root create b/secret", "root create a/m b/secret", "root delete b/secret")
		f.requireError(getError(f.listAuditedWrites(tenant, quire.WriteFilter{})), quire.ErrPermissionDenied, "prefix")
		f.requireError(getError(f.listAuditedWrites(tenant, quire.WriteFilter{Prefix: "a/", After: early})), quire.ErrSnapshotTooOld, "outside the retention")
		f.requireError(getError(f.listAuditedWrites(tenant, quire.WriteFilter{Prefix: "a/", Principal: "ann"})), quire.ErrInvalidArgument, "access key id")
		requireValue(f.client.Purge(ctx, "a/m", quire.AllowPartialName()))
		f.requireLines(listWrites(quire.WriteFilter{Prefix: "a/"}), id+" overwrite a/z", id+" create a/b a/z", id+" delete a/z")
		f.requireError(getError(f.listAuditedWrites(tenant, quire.WriteFilter{Prefix: "a/", After: first})), quire.ErrSnapshotTooOld, "purge")
	})
}

func TestAuditLogHasAdministrativeCallsFromTheFirstRetention(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, version := f.Context(), f.putText("a/key", "")
		admin, adminID := f.connectWithOptions(quire.TokenOptions{Rights: []quire.Right{quire.RightRead, quire.RightWrite, quire.RightAdmin}})
		if next := f.putText("a/key", ""); next != version+1 {
			f.Fatalf("without a retention, CreateToken advanced the version from %d to %d", version, next-1)
		}
		requireValue(admin.SetRetention(ctx, "a/", time.Hour))
		service, serviceID := f.connectWithOptions(quire.TokenOptions{})
		f.requireError(getError(admin.SetRetention(ctx, "a/", time.Minute)), quire.ErrPreconditionFailed, "erases")
		time.Sleep(time.Second)
		middleTime := time.Now()
		time.Sleep(time.Second)
		requireValue(admin.SetRetention(ctx, "a/", 0, quire.AllowErasure()))
		// A forward step of the clocks expires no record.
		f.clockOffset.Store(int64(500 * 24 * time.Hour))
		time.Sleep(time.Minute)
		requireValue(f.client.Purge(ctx, "", quire.AllowWholeStore()))
		f.requireError(getError(admin.DeletePrefix(ctx, keyspace.ActionPrefix)), quire.ErrPermissionDenied, "root")
		f.requireError(getError(admin.Delete(ctx, keyspace.PurgePrefix+"a/")), quire.ErrPermissionDenied, "root")
		f.requireError(getError(f.listActions(service, quire.ActionFilter{})), quire.ErrPermissionDenied, "admin")

		retention, creation, purge := adminID+" SetRetention ok", "root CreateToken "+serviceID, "root PurgeHistory ok"
		refusal := adminID + " SetRetention precondition_failed"
		f.requireLines(requireValue(f.listActions(admin, quire.ActionFilter{})), retention, creation, refusal, retention, purge)
		f.requireLines(requireValue(f.listActions(admin, quire.ActionFilter{To: middleTime})), retention, creation, refusal)
		f.requireLines(requireValue(f.listActions(admin, quire.ActionFilter{From: middleTime, Principal: "root"})), purge)
	})
}

func TestAdministrativeCallOfADestroyedNodeHasARecord(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("a/", time.Hour)
		leader := f.cluster.FindLeader()
		follower := (leader + 1) % 3
		caller, observer := f.cluster.Connect(follower), f.cluster.Connect(leader)
		// The delay separates the commit of the call from that of its record.
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(follower), 20*time.Millisecond)
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		go func() { _, _ = caller.SetRetention(ctx, "b/", time.Hour) }()
		for len(requireValue(observer.ListRetentions(ctx, ""))) < 2 {
			time.Sleep(time.Millisecond)
		}
		f.cluster.Kill(follower)
		cancel()
		f.requireLines(requireValue(f.listActions(observer, quire.ActionFilter{})), "root SetRetention ok", "root SetRetention outcome_unknown")
	})
}

func TestAuditLogStoresNoMisplacedSecret(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx := f.Context()
		f.setRetention("a/", time.Hour)
		token := requireValue(f.client.CreateToken(ctx, quire.TokenOptions{Prefix: "a/"}))
		rootSecret := strings.Repeat("0123456789abcdef", 4)
		for _, secret := range []string{token.Secret, " " + token.Secret, rootSecret} {
			f.requireError(f.client.RevokeToken(ctx, secret), quire.ErrNotFound, "access key id")
			f.requireError(getError(f.client.CreateToken(ctx, quire.TokenOptions{Replaces: secret})), quire.ErrInvalidArgument, "access key id")
		}
		requireValue(f.client.CreateToken(ctx, quire.TokenOptions{Replaces: token.AccessKeyID, Prefix: "a/", Description: "after " + token.Secret}))
		var stored strings.Builder
		for _, entry := range requireValue(f.client.List(ctx, keyspace.ActionPrefix, quire.Recursive())).Entries {
			fmt.Fprintln(&stored, entry.Metadata)
		}
		if text := stored.String(); strings.Contains(text, token.Secret) || strings.Contains(text, rootSecret) || !strings.Contains(text, `"replaces":"`+token.AccessKeyID+`"`) {
			f.Fatalf("the stored records have a secret, or lack the access key id:\n%s", text)
		}
	})
}

func TestErasuresAndLifecycleChangesHaveAuditRecords(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		for range 2 {
			for range 3 {
				f.replaceVersion(f.putText("b/a", "old"), "new")
			}
			time.Sleep(time.Minute)
		}
		for range 3 {
			f.requireError(f.eraseVersion("b/a", f.putText("b/a", "current")), quire.ErrPreconditionFailed, "is current")
		}
		f.replaceVersion(f.putText("b/a", "old"), "new")
		f.enableVersioning("b/", time.Minute)
		var requests []string
		for action, err := range f.client.ListAdminActions(f.Context(), quire.ActionFilter{}) {
			requests = append(requests, fmt.Sprintf("%s %s %s", requireValue(action, err).Principal, action.Request, action.Result))
		}
		const erasure = `root {"erases_versions_in":["b/"]} ok`
		f.requireLines(requests, erasure, erasure, `root {"erases_versions_in":["b/"]} precondition_failed`,
			`root {"erases_versions_in":["b/"]} outcome_unknown`, erasure, `root {"versioning_duration_ms":{"b/":60000}} ok`)
	})
}

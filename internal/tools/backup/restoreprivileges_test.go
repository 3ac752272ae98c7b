package backup

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (f *tenantFixture) connectWithRights(rights ...quire.Right) *quire.Client {
	client, _ := connectWithTokenOptions(f.T, f.cluster, quire.TokenOptions{Rights: rights})
	client.IgnoreRestoreFences()
	return client
}

func TestWholeRestoreErasesPoliciesOnlyForAConfirmingAdministrator(t *testing.T) {
	for _, hasRetention := range []bool{true, false} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			if hasRetention {
				setRetention(f.T, f.other, "acme/")
			} else {
				requireNoError(f, discardResult(f.other.SetQuota(f.Context(), quire.Quota{Prefix: "acme/", MaxObjectCount: new(int64(10))})))
			}
			f.deleteTenant()
			writer, confirmed := f.connectWithRights(), f.options
			confirmed.CanErase = true
			requireError(f, f.runRestore(f.options), ErrErasureNotAllowed)
			requireError(f, discardResult(f.other.BeginRestore(f.Context(), 1, true)), quire.ErrPreconditionFailed)
			requireError(f, discardResult(Restore(f.Context(), writer, confirmed)), quire.ErrPermissionDenied)
			requireError(f, discardResult(writer.BeginRestoreFence(f.Context(), "", wholeStoreSource)), quire.ErrPermissionDenied)
			requireNoError(f, discardResult(Restore(f.Context(), f.connectWithRights(quire.RightRead, quire.RightWrite, quire.RightAdmin), confirmed)))
		})
	}
}

func TestRestorePrivilegesEndWithTheFence(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		owner, bystander := f.connectWithRights(), f.connectWithRights()
		requireControlWrites := func(client *quire.Client, expected error) {
			f.Helper()
			for _, key := range []string{keyspace.PurgePrefix + "acme/", keyspace.QuotaPrefix + "acme/", keyspace.HiddenPrefix + "/added-later/key"} {
				requireError(f, discardResult(client.Delete(f.Context(), key)), expected)
			}
		}
		requireNoError(f, discardResult(owner.BeginRestore(f.Context(), 1, false)))
		requireControlWrites(owner, quire.ErrPermissionDenied)
		requireNoError(f, discardResult(owner.BeginRestoreFence(f.Context(), "", wholeStoreSource)))
		requireControlWrites(owner, nil)
		requireControlWrites(bystander, quire.ErrPermissionDenied)

		const auditKey = keyspace.ActionPrefix + "9-record"
		for range 2 {
			requireNoError(f, discardResult(owner.Put(f.Context(), auditKey, nil, quire.WithMetadata(map[string]string{"method": "first"}))))
		}
		requireError(f, discardResult(owner.Put(f.Context(), auditKey, nil)), quire.ErrPermissionDenied)
		requireError(f, discardResult(owner.Delete(f.Context(), auditKey)), quire.ErrPermissionDenied)

		requireNoError(f, discardResult(owner.EndRestoreFence(f.Context(), "", "")))
		requireControlWrites(owner, quire.ErrPermissionDenied)
		for range 40 {
			requireNoError(f, discardResult(owner.BeginRestoreFence(f.Context(), "other/", "source")))
			requireNoError(f, discardResult(owner.EndRestoreFence(f.Context(), "other/", "")))
		}
		requireNoError(f, discardResult(owner.BeginRestoreFence(f.Context(), "", wholeStoreSource)))
		requireControlWrites(owner, quire.ErrPermissionDenied)
	})
}

func TestFenceOfAllKeysRefusesAQuotaAsUnavailable(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		owner := f.connectWithRights()
		requireNoError(f, discardResult(owner.BeginRestore(f.Context(), 1, false)))
		requireNoError(f, discardResult(owner.BeginRestoreFence(f.Context(), "", wholeStoreSource)))
		requireError(f, discardResult(f.other.SetQuota(f.Context(), quire.Quota{Prefix: "acme/", MaxObjectCount: new(int64(10))})), quire.ErrUnavailable)
		if quotas, err := f.other.ListQuotas(f.Context(), ""); err != nil || len(quotas) != 0 {
			f.Errorf("ListQuotas returned %+v and error %v, expected no quota", quotas, err)
		}
	})
}

func TestPrefixRestoreHasPrivilegesOnlyUnderItsFence(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		for _, prefix := range []string{"acme/", "globex/"} {
			requireNoError(f, discardResult(f.other.SetQuota(f.Context(), quire.Quota{Prefix: prefix, MaxBytes: new(int64(1))})))
		}
		writer := f.connectWithRights()
		requireError(f, discardResult(writer.Put(f.Context(), "acme/key", []byte("body"))), quire.ErrQuotaExceeded)
		requireNoError(f, discardResult(Restore(f.Context(), writer, hookBodyRead(f.getPrefixOptions(), 2, func() error {
			source, err := writer.GetRestoreFence(f.Context(), "acme/")
			backdated := keyspace.RestoreRecord{Prefix: "acme/", Source: source, State: keyspace.RestoreFinished, StartVersion: 1, EndVersion: 1 << 52}
			requireError(f, discardResult(writer.Put(f.Context(), backdated.FormatKey(), nil, quire.WithMetadata(backdated.FormatMetadata()))), quire.ErrPermissionDenied)
			requireError(f, discardResult(writer.Delete(f.Context(), keyspace.QuotaPrefix+"acme/")), quire.ErrPermissionDenied)
			requireError(f, discardResult(writer.Put(f.Context(), "globex/key", []byte("body"))), quire.ErrQuotaExceeded)
			return err
		}))))
	})
}

func TestQuotaCountsTheObjectsOfAPrefixRestoreAtOnce(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		t.Run(fmt.Sprint("finished_", isFinished), func(t *testing.T) {
			runWithTenantBackup(t, func(f *tenantFixture) {
				requireNoError(f, discardResult(f.other.SetQuota(f.Context(), quire.Quota{Prefix: "copy/", MaxBytes: new(int64(maxPackedBodyBytes))})))
				f.putObject("copy/before", "measures the usage")
				options := f.getPrefixOptions()
				options.Into = "copy/acme/"
				if isFinished {
					requireNoError(f, f.runRestore(options))
				} else {
					writer := f.connectWithRights()
					requireNoError(f, discardResult(writer.BeginRestoreFence(f.Context(), options.Into, "source")))
					requireNoError(f, discardResult(writer.Put(f.Context(), options.Into+"key", generateBody(1, maxPackedBodyBytes))))
				}
				requireError(f, discardResult(f.other.Put(f.Context(), "copy/after", []byte("x"))), quire.ErrQuotaExceeded)
			})
		})
	}
}

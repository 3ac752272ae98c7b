package publicapi_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func formatRangeRead(start, end string) string {
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf(`{"snapshot": 3, "reads": [{"range": {"start": %q, "end": %q}}]}`, encode([]byte(start)), encode([]byte(end)))
}

func TestPrefixConfinesEveryOperand(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		token := f.createToken(quire.TokenOptions{Prefix: "acme/"})
		for _, call := range []struct{ method, body string }{
			{"StoreService/Read", `{"gets": [{"key": "acme/a"}, {"key": "PREFIXa"}]}`},
			{"StoreService/Read", `{"lists": [{"prefix": "PREFIX"}]}`},
			{"StoreService/ReadBody", `{"key": "PREFIXa"}`},
			{"StoreService/ConfirmSnapshot", `{"snapshot": 3, "keys": ["acme/a", "PREFIX"]}`},
			{"SearchService/Watch", `{"prefix": "PREFIX"}`},
			{"StoreService/Commit", `{"snapshot": 3, "reads": [{"key": "PREFIXa"}]}`},
			{"StoreService/Commit", `{"snapshot": 3, "reads": [{"prefix": "PREFIX"}]}`},
			{"StoreService/Commit", `{"snapshot": 3, "reads": [{"listing": "PREFIX"}]}`},
			{"StoreService/Commit", `{"writes": [{"put": {"key": "acme/b"}}, {"put": {"key": "PREFIXb"}}]}`},
			{"StoreService/Commit", `{"writes": [{"copy": {"from": "PREFIXa", "to": "acme/c"}}]}`},
			{"StoreService/Commit", `{"writes": [{"copy": {"from": "acme/a", "to": "PREFIXd"}}]}`},
			{"StoreService/Commit", `{"writes": [{"move": {"from": "PREFIXc", "to": "acme/e"}}]}`},
			{"StoreService/Commit", `{"writes": [{"move": {"from": "acme/e", "to": "PREFIXf"}}]}`},
			{"StoreService/Commit", `{"writes": [{"copy": {"from": "PREFIX", "to": "acme/g/", "recursive": true}}]}`},
			{"StoreService/Commit", `{"writes": [{"move": {"from": "acme/g/", "to": "PREFIXh/", "recursive": true}}]}`},
			{"StoreService/Commit", `{"writes": [{"delete": {"key": "PREFIXa"}}]}`},
			{"StoreService/Commit", `{"writes": [{"delete": {"key": "PREFIX", "recursive": true}}]}`},
		} {
			for _, outside := range []string{"other/", "acme", "acme0", ""} {
				f.expectCallStatus(http.StatusForbidden, token, call.method, strings.ReplaceAll(call.body, "PREFIX", outside))
			}
			f.expectCallStatus(http.StatusOK, token, call.method, strings.ReplaceAll(call.body, "PREFIX", "acme/"))
		}
		f.expectCallStatus(http.StatusOK, token, "StoreService/Commit", formatRangeRead("acme/", "acme0"))
		f.expectCallStatus(http.StatusForbidden, token, "StoreService/Commit", formatRangeRead("acme/", "acme0\x00"))
		f.expectCallStatus(http.StatusForbidden, token, "StoreService/Commit", formatRangeRead("acme", "acme0"))
		f.expectCallStatus(http.StatusForbidden, token, "StoreService/PinSnapshot", `{"pin_id": "a", "snapshot": 3, "prefix": "other/"}`)
		f.expectCallStatus(http.StatusForbidden, token, "StoreService/TakeTurn", `{"name": "other/"}`)
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete} {
			f.expectStatus(http.StatusForbidden, method, "/v1/objects/other/a", "", formatAuthorization(token))
		}
		f.expectStatus(http.StatusNotFound, http.MethodGet, "/v1/objects/acme/../other/a", "", formatAuthorization(token))
		_, err := f.connectWithToken(token).Get(f.Context(), "other/a")
		f.expectError("a get on the framed protocol", err, quire.ErrPermissionDenied)
	})
}

func TestEachRightAllowsOnlyItsCalls(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		calls := []struct{ method, path, allowedTokens string }{
			{"POST", "/quire.v1.ClusterService/GetEndpoints", "read write status metrics pprof admin"},
			{"POST", "/quire.v1.StoreService/Read", "read write"},
			{"GET", "/v1/objects/acme/a", "read write"},
			{"POST", "/quire.v1.StoreService/Commit", "write"},
			{"POST", "/quire.v1.StoreService/FinishUpload", "write"},
			{"PUT", "/v1/objects/acme/b", "write"},
			{"DELETE", "/v1/objects/acme/b", "write"},
			{"POST", "/v1/uploads", "write"},
			{"POST", "/quire.v1.ClusterService/GetClusterStatus", "status admin"},
			{"POST", "/quire.v1.SearchService/GetIndexStatus", "status admin"},
			{"POST", "/quire.v1.SearchService/RebuildIndexes", "admin"},
			{"GET", "/metrics", "metrics"},
			{"GET", "/debug/pprof/", "pprof"},
			{"POST", "/quire.v1.TokenService/ListTokens", ""},
			{"POST", "/quire.v1.TokenService/LookupToken", ""},
			{"POST", "/quire.v1.TokenService/CreateToken", ""},
			{"POST", "/quire.v1.TokenService/RevokeToken", ""},
			{"POST", "/quire.v1.ClusterService/InitCluster", ""},
		}
		for _, name := range strings.Fields("read write status metrics pprof admin") {
			rights := []quire.Right{quire.Right(name)}
			if name == "write" {
				rights = append(rights, quire.RightRead)
			}
			token := f.createToken(quire.TokenOptions{Rights: rights})
			for _, call := range calls {
				expected := http.StatusForbidden
				if strings.Contains(call.allowedTokens, name) {
					expected = http.StatusOK
				}
				body := "{}"
				if call.method == http.MethodDelete {
					body = ""
				}
				f.expectStatus(expected, call.method, call.path, body, "Content-Type: application/json", formatAuthorization(token))
			}
		}
		for _, options := range []quire.TokenOptions{
			{NoObjects: true}, {Rights: []quire.Right{"root"}}, {Prefix: "\xff"}, {Description: strings.Repeat("a", 129)},
			{Prefix: "acme/", Rights: []quire.Right{quire.RightStatus}}, {NoObjects: true, Rights: []quire.Right{quire.RightWrite}},
			{ReadOnly: true, Rights: []quire.Right{quire.RightWrite}}, {Rights: []quire.Right{quire.RightWrite}},
		} {
			_, err := f.root.CreateToken(f.Context(), options)
			f.expectError(fmt.Sprintf("CreateToken(%+v)", options), err, quire.ErrInvalidArgument)
		}
	})
}

func TestIndexPartitionBoundsNeedTheReadRight(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, right := range []quire.Right{quire.RightStatus, quire.RightAdmin} {
			for _, lacksRead := range []bool{false, true} {
				token := f.createToken(quire.TokenOptions{ReadOnly: !lacksRead, Rights: []quire.Right{right}})
				body := f.expectCallStatus(http.StatusOK, token, "SearchService/GetIndexStatus", "{}").body
				status, err := f.connectWithToken(token).GetIndexStatus(f.Context())
				f.requireNoError(err)
				if strings.Contains(body, `"range"`) == lacksRead || status.Partitions[0].IsRangeHidden != lacksRead {
					f.Errorf("a token with right %s and lacksRead=%v got %s and %+v", right, lacksRead, body, status.Partitions[0])
				}
			}
		}
	})
}

func TestSearchIsNarrowedToThePrefix(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		token := f.createToken(quire.TokenOptions{Prefix: "acme/", ReadOnly: true})
		for _, query := range []string{`"text": "shared"`, `"path": "**"`, `"prefix": ""`, `"text": "shared", "scope": "ac"`} {
			body := f.expectCallStatus(http.StatusOK, token, "SearchService/Search", `{"min_version": 3, `+query+`}`).body
			if body = strings.ReplaceAll(body, " ", ""); strings.Contains(body, "other/") || !strings.Contains(body, `"total":"1","total_bytes":"11"`) {
				f.Errorf("search %s returned %s", query, body)
			}
		}
		f.expectCallStatus(http.StatusForbidden, token, "SearchService/Search", `{"prefix": "other/"}`)
		f.expectCallStatus(http.StatusForbidden, token, "SearchService/Search", `{"text": "shared", "scope": "other/"}`)
		wider := f.expectCallStatus(http.StatusOK, f.createToken(quire.TokenOptions{}), "SearchService/Search", `{"path": "**", "limit": 1}`)
		f.expectCallStatus(http.StatusBadRequest, token, "SearchService/Search", fmt.Sprintf(`{"path": "**", "page_token": %q}`, f.getField(wider, "next_page_token")))
	})
}

func TestIDsAndUploadsAreScopedToTheToken(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		first, second := f.createToken(quire.TokenOptions{}), f.createToken(quire.TokenOptions{})
		handle := f.getField(f.expectStatus(http.StatusOK, http.MethodPost, "/v1/uploads", "uploaded", formatAuthorization(first)), "handle")
		for method, body := range map[string]string{
			"StoreService/Commit":      `{"id": "shared-id", "writes": [{"put": {"key": "a", "upload_handle": %q}}]}`,
			"StoreService/ReadBody":    `{"upload_handle": %q}`,
			"StoreService/RenewUpload": `{"handle_or_part": %q}`,
		} {
			f.expectCallStatus(http.StatusOK, first, method, fmt.Sprintf(body, handle))
			f.expectCallStatus(http.StatusBadRequest, second, method, fmt.Sprintf(body, handle))
		}
		_, err := f.connectWithToken(first).GetOutcome(f.Context(), "shared-id")
		f.requireNoError(err)
		_, err = f.connectWithToken(second).GetOutcome(f.Context(), "shared-id")
		f.expectError("the outcome of another token's id", err, quire.ErrOutcomeUnknown)
	})
}

func TestClientWorksWithAPrefixToken(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		ctx, client := f.Context(), f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/"}))
		snapshot, err := client.Snapshot(ctx)
		f.requireNoError(err)
		defer snapshot.Close()
		body := generateBody(5 << 20)
		upload, err := client.Upload(ctx, strings.NewReader(body))
		f.requireNoError(err)
		f.cluster.Kill(f.cluster.FindLeader())
		_, err = client.Transact(ctx, func(tx *quire.Tx) error {
			if _, err := tx.List(ctx, "acme/"); err != nil {
				return err
			}
			tx.PutUpload("acme/upload", upload)
			tx.Move("acme/upload", "acme/a", quire.Overwrite())
			own, err := tx.Get(ctx, "acme/a")
			if err == nil && string(own.Body) != body {
				f.Error("the transaction read another body than its upload")
			}
			return err
		})
		f.requireNoError(err)
		time.Sleep(10 * time.Minute)
		old, err := snapshot.Get(ctx, "acme/a")
		if err != nil || string(old.Body) != "shared word" {
			f.Errorf("the automatically pinned snapshot returned error %v", err)
		}
	})
}

func TestTokenTakesAndLosesEffectOnEveryNode(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		ctx, token := f.Context(), f.createToken(quire.TokenOptions{Prefix: "acme/"})
		startTime := time.Now()
		clients := []*quire.Client{f.connectWithToken(token, 0), f.connectWithToken(token, 1), f.connectWithToken(token, 2)}
		if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
			f.Errorf("the new token took %v to work on every node", elapsed)
		}
		watchEnded := make(chan struct{})
		go func() {
			defer close(watchEnded)
			f.expectCallStatus(http.StatusUnauthorized, token, "SearchService/Watch", `{"prefix": "acme/", "max_wait_ms": 30000}`)
		}()
		time.Sleep(5 * time.Second)
		for _, client := range clients {
			_, err := client.Stat(ctx, "acme/a")
			f.requireNoError(err)
		}
		f.requireNoError(f.cluster.Connect(2).RevokeToken(ctx, token.AccessKeyID))
		time.Sleep(time.Second)
		select {
		case <-watchEnded:
		default:
			f.Error("the watch is still running one second after the revocation")
		}
		<-watchEnded
		for _, client := range clients {
			_, err := client.Stat(ctx, "acme/a")
			f.expectError("a call on an open connection", err, quire.ErrUnauthenticated)
		}
		_, err := f.root.LookupToken(ctx, token.AccessKeyID)
		f.expectError("LookupToken", err, quire.ErrNotFound)
		f.expectError("a second RevokeToken", f.root.RevokeToken(ctx, token.AccessKeyID), quire.ErrNotFound)
	})
}

func TestIsolatedNodeStopsAcceptingTokens(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			isolated := f.cluster.FindLeader()
			if !isLeader {
				isolated = (isolated + 1) % 3
			}
			ctx, token := f.Context(), f.createToken(quire.TokenOptions{})
			snapshot, err := f.connectWithToken(token, isolated).Snapshot(ctx)
			f.requireNoError(err)
			_, err = snapshot.Stat(ctx, "acme/a")
			f.requireNoError(err)
			f.cluster.Partition([]int{isolated}, []int{(isolated + 1) % 3, (isolated + 2) % 3})
			expiry := time.Now().Add(3 * time.Second)
			f.requireNoError(f.cluster.Connect((isolated+1)%3).RevokeToken(ctx, token.AccessKeyID))
			time.Sleep(time.Until(expiry))
			_, err = snapshot.Stat(ctx, "acme/a")
			f.expectError("a read that the isolated node could serve", err, quire.ErrUnavailable)
			f.cluster.Heal()
			_, err = snapshot.Stat(ctx, "acme/a")
			f.expectError("a read after the partition", err, quire.ErrUnauthenticated)
		})
	}
}

func TestTokensSurviveAPowerCutAndSecretsAreNotDisclosed(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		ctx, kept, revoked := f.Context(), f.createToken(quire.TokenOptions{Description: "kept"}), f.createToken(quire.TokenOptions{})
		f.requireNoError(f.root.RevokeToken(ctx, revoked.AccessKeyID))
		f.cluster.CutPower(0, 1, 2)
		for index := range 3 {
			f.cluster.Restart(index)
		}
		f.cluster.WaitUntilHealthy(time.Minute)
		f.http.CloseIdleConnections()
		f.expectCallStatus(http.StatusOK, kept, "StoreService/Read", "{}")
		listed, err := f.root.ListTokens(ctx)
		if err != nil || len(listed) != 1 || listed[0].Description != "kept" || listed[0].Secret != "" {
			f.Errorf("ListTokens returned %v and error %v", listed, err)
		}
		if found, err := f.root.LookupToken(ctx, kept.AccessKeyID); err != nil || found.Secret != kept.Secret {
			f.Errorf("LookupToken returned another secret, or error %v", err)
		}
		texts := []string{fmt.Sprintf("%v %+v %#v", kept, kept, kept), f.root.RevokeToken(ctx, kept.Secret).Error()}
		for _, secret := range []string{revoked.Secret, kept.Secret + "0", kept.Secret[20:], kept.AccessKeyID + revoked.Secret[20:]} {
			texts = append(texts, f.expectCallStatus(http.StatusUnauthorized, quire.Token{Secret: secret}, "StoreService/Read", "{}").body)
		}
		if text := strings.Join(texts, "\n"); strings.Contains(text, kept.Secret[21:]) || strings.Contains(text, revoked.Secret[21:]) {
			f.Errorf("a secret is in %s", text)
		}
	})
}

func TestCreateTokenIsIdempotent(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		sendCreate := func(expected int, prefix string) string {
			body := fmt.Sprintf(`{"request_id": "a", "rights": ["read"], "prefix": %q}`, prefix)
			return f.expectStatus(expected, http.MethodPost, "/quire.v1.TokenService/CreateToken", body, "Content-Type: application/json").body
		}
		if first, second := sendCreate(http.StatusOK, "a/"), sendCreate(http.StatusOK, "a/"); first != second {
			f.Error("a resend created another token")
		}
		sendCreate(http.StatusConflict, "b/")
	})
}

func TestRequestsOfOtherOriginsAreRefused(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, call := range [][2]string{{"POST", "/quire.v1.StoreService/Read"}, {"POST", "/v1/uploads"}, {"GET", "/v1/objects/acme/a"}, {"GET", "/metrics"}} {
			for header, expected := range map[string]int{
				"Sec-Fetch-Site: cross-site": 403, "Sec-Fetch-Site: same-site": 403, "Origin: http://127.0.0.1:3000": 403, "Origin: null": 403,
				"Sec-Fetch-Site: same-origin": 200, "Sec-Fetch-Site: none": 200, "Origin: http://" + f.cluster.GetAddress(0): 200,
			} {
				f.expectStatus(expected, call[0], call[1], "{}", "Content-Type: application/json", header)
			}
			rebound := f.newRequest(call[0], call[1], nil, "Sec-Fetch-Site: same-origin")
			if rebound.Host = "site.example:7400"; f.sendRequest(rebound).status != http.StatusForbidden {
				f.Errorf("%s served a host name that is not a loopback name", call[1])
			}
		}
		f.expectStatus(http.StatusUnsupportedMediaType, http.MethodPost, "/quire.v1.StoreService/Commit", "{}", "Content-Type: text/plain")
		f.expectStatus(http.StatusForbidden, http.MethodGet, "/v1/objects/acme/a", "", "Sec-Fetch-Site: same-origin", "Sec-Fetch-Dest: script")
		header := f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/a", "").header
		for name, expected := range map[string]string{
			"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox;", "Content-Disposition": "attachment", "Cross-Origin-Resource-Policy": "same-origin",
		} {
			if !strings.HasPrefix(header.Get(name), expected) {
				f.Errorf("header %s is %q, expected %q", name, header.Get(name), expected)
			}
		}
	})
}

func TestReadinessRequiresAQuorum(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.expectStatus(http.StatusOK, http.MethodGet, "/readyz", "")
		f.cluster.Partition([]int{0}, []int{1, 2})
		f.expectStatus(http.StatusOK, http.MethodGet, "/healthz", "")
		if body := f.expectStatus(http.StatusServiceUnavailable, http.MethodGet, "/readyz", "").body; body != "unavailable\n" {
			f.Errorf("/readyz returned %q", body)
		}
	})
}

func TestPrefixConfinesHiddenKeys(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		client := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/"}))
		for prefix, expected := range map[string]error{
			"acme/": nil, "acme": quire.ErrPermissionDenied, "other/": quire.ErrPermissionDenied, "": quire.ErrPermissionDenied,
		} {
			prefix = keyspace.HiddenPrefix + prefix
			_, err := client.Put(f.Context(), prefix+"a", nil)
			f.expectError(fmt.Sprintf("a put under %q", prefix), err, expected)
			_, err = client.List(f.Context(), prefix)
			f.expectError(fmt.Sprintf("a listing of %q", prefix), err, expected)
			_, err = client.Transact(f.Context(), func(tx *quire.Tx) error {
				tx.DependOnPrefix(prefix)
				tx.Put("acme/a", nil)
				return nil
			})
			f.expectError(fmt.Sprintf("a dependency on %q", prefix), err, expected)
		}
		_, err := f.root.CreateToken(f.Context(), quire.TokenOptions{Prefix: keyspace.HiddenPrefix})
		f.expectError("a token with a hidden prefix", err, quire.ErrInvalidArgument)
	})
}

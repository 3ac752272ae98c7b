//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxRevocationDelay is the documented 3 s, plus a margin, for which a node without quorum may accept a token.
const maxRevocationDelay = 3200 * time.Millisecond

// tenant is the state of a worker that uses HTTP, JSON and gRPC with prefix tokens of one principal.
type tenant struct {
	token         quire.Token
	principal     string
	revokedTokens []revokedToken
	requests      []*quirev1.CommitRequest
}

type revokedToken struct {
	quire.Token
	revocationTime time.Time
}

func createHTTPClient(caCertificate []byte, isHTTP2 bool) *http.Client {
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxIdleConnsPerHost: 16, TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(caCertificate)
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetHTTP2(isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	return &http.Client{Transport: transport, Timeout: 15 * time.Second}
}

func getErrorCode(err error) string {
	record := &Record{}
	record.setError(err)
	return record.Code
}

func (w *worker) pickAddress() string {
	for {
		if index := w.random.IntN(maxNodeCount); w.nodeClients[index].Load() != nil {
			return formatAddress(w.options.basePort + maxNodeCount + index)
		}
	}
}

// sendHTTPRequest returns a *quire.Error for an error response, and another error if there is no complete response.
func (w *worker) sendHTTPRequest(ctx context.Context, address, secret, method, path string, header http.Header, body []byte) (http.Header, []byte, error) {
	scheme, client := "http://", pickElement(w.random, w.httpClients[:])
	if w.options.hasTLS {
		scheme = "https://"
	}
	if header.Get("Content-Type") == "application/grpc" {
		client = w.httpClients[1]
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+address+path, bytes.NewReader(body))
	requireSuccess(err)
	request.Header, request.GetBody = header, nil
	header.Set("Authorization", "Bearer "+secret)
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if code := cmp.Or(response.Header.Get("Quire-Error-Code"), response.Trailer.Get("Quire-Error-Code")); code != "" {
		err = &quire.Error{Code: quire.Code(code), Message: string(responseBody) + response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message")}
		if secret != "" && strings.Contains(err.Error(), secret) {
			w.recorder.addViolation("secret_exposed", "the error of %s %s contains the token secret", method, path)
		}
	} else if response.StatusCode != http.StatusOK {
		if err = fmt.Errorf("status %d without Quire-Error-Code: %s", response.StatusCode, responseBody); path != "/readyz" {
			w.recorder.addViolation("http_error", "%s %s: %v", method, path, err)
		}
	}
	return response.Header, responseBody, err
}

// callStoreMethod calls a random node through JSON or gRPC.
func (w *worker) callStoreMethod(ctx context.Context, secret, method string, request, response proto.Message) error {
	path := "/quire.v1.StoreService/" + method
	if w.random.IntN(2) == 0 {
		_, body, err := w.sendHTTPRequest(ctx, w.pickAddress(), secret, "POST", path, http.Header{"Content-Type": {"application/json"}}, []byte(protojson.Format(request)))
		if err != nil {
			return err
		}
		return protojson.Unmarshal(body, response)
	}
	message, err := proto.Marshal(request)
	requireSuccess(err)
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	_, body, err := w.sendHTTPRequest(ctx, w.pickAddress(), secret, "POST", path, http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}, frame)
	if err != nil || len(body) < 5 {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return proto.Unmarshal(body[5:], response)
}

func (w *worker) runTenantCall(ctx context.Context) {
	switch choice := w.random.IntN(100); {
	case w.tenant.token.Secret == "" || choice == 0 && !strings.Contains(w.options.faults, "recover_dropping"):
		w.replaceToken(ctx)
	case choice < 15:
		w.probeForbiddenCall(ctx)
	case choice < 60:
		w.runHTTPPut(ctx)
	default:
		w.runTokenTransaction(ctx)
	}
}

func (w *worker) replaceToken(ctx context.Context) {
	previous := w.tenant.token
	token, err := w.admin.CreateToken(ctx, quire.TokenOptions{Prefix: cmp.Or(previous.Prefix, fmt.Sprintf("w%d/", w.random.IntN(2))), Replaces: previous.AccessKeyID, Separate: previous.Secret == ""})
	if w.recorder.addEvent("create_token", err); err != nil {
		return
	}
	w.tenant.principal = cmp.Or(w.tenant.principal, token.AccessKeyID)
	if w.tenant.token = token; previous.Secret != "" {
		err := w.admin.RevokeToken(ctx, previous.AccessKeyID)
		if w.recorder.addEvent("revoke_token", err); err == nil {
			w.tenant.revokedTokens = append(w.tenant.revokedTokens, revokedToken{previous, time.Now()})
		}
	}
}

// probeForbiddenCall uses a revoked token, a key outside the prefix, or another principal's transaction id.
func (w *worker) probeForbiddenCall(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	label, secret, key := "outside_prefix", w.tenant.token.Secret, "wb.manifest"
	switch revoked, choice := w.tenant.revokedTokens, w.random.IntN(4); {
	case choice == 0 && len(w.tenant.requests) > 0:
		id := pickElement(w.random, w.tenant.requests).Id
		outcome, err := w.admin.GetOutcome(ctx, id)
		if w.recorder.addEvent("foreign_outcome", err); err == nil {
			w.recorder.addViolation("foreign_outcome", "root received the outcome %v of a token's id %q", outcome, id)
		}
		return
	case choice > 1 && len(revoked) > 0:
		if token := pickElement(w.random, revoked[max(0, len(revoked)-3):]); time.Since(token.revocationTime) > maxRevocationDelay {
			label, secret, key = "revoked_token", token.Secret, token.Prefix+"f0/manifest"
		}
	}
	_, _, err := w.sendHTTPRequest(ctx, w.pickAddress(), secret, "GET", fmt.Sprintf("/v1/objects/%s?snapshot=%d", key, w.pickOldVersion(4*time.Second)), http.Header{}, nil)
	if w.recorder.addEvent(label, err); err == nil || getErrorCode(err) == "not_found" {
		w.recorder.addViolation(label, "GET of %q was accepted", key)
	}
}

// runHTTPPut gets an object and replaces it, mostly on the condition that it is unchanged.
func (w *worker) runHTTPPut(ctx context.Context) {
	parseVersion := func(header http.Header, name string) uint64 {
		version, _ := strconv.ParseUint(header.Get(name), 10, 64)
		return version
	}
	key, secret := fmt.Sprintf("%shttp/%d", w.tenant.token.Prefix, w.random.IntN(3)), w.tenant.token.Secret
	read := &Record{Kind: kindRead, Label: "http_get", Start: w.recorder.getTime(), IsFresh: true}
	readContext, cancel := w.createCallContext(ctx)
	defer cancel()
	header, body, err := w.sendHTTPRequest(readContext, w.pickAddress(), secret, "GET", "/v1/objects/"+key, http.Header{}, nil)
	condition, requestHeader := Step{Operation: "condition", Key: key, Result: formatItem(key, 0, nil)}, http.Header{"If-None-Match": {"*"}}
	if read.setError(err); err == nil {
		value := &Value{Hash: hashBody(body), ContentType: header.Get("Content-Type"), Tag: strings.TrimPrefix(header.Get("Quire-Metadata"), "tag="), Size: int64(len(body))}
		read.Snapshot, read.Steps = parseVersion(header, "Quire-Snapshot"), []Step{{Operation: "get", Key: key, Result: formatItem(key, parseVersion(header, "Quire-Version"), value)}}
		condition.Result, requestHeader = formatItem(key, 0, value), http.Header{"If-Match": {header.Get("Etag")}}
	} else if read.Code == "not_found" {
		read.Status, read.Code, read.Steps, read.IsCurrent = statusOK, "", []Step{condition}, true
	}
	if w.recorder.addRecord(read); read.Status != statusOK {
		return
	}
	body, value := w.createBody()
	if w.random.IntN(25) == 0 {
		body, value = w.createBinaryBody(300_000)
	}
	write := &Record{Kind: kindTransaction, Label: "http_put", Principal: w.tenant.principal, ID: "http-" + value.Tag, Start: w.recorder.getTime(), Steps: []Step{condition, {Operation: "put", Key: key, Value: value}}}
	if w.random.IntN(4) == 0 {
		write.Steps, requestHeader = write.Steps[1:], http.Header{}
	}
	requestHeader.Set("Content-Type", value.ContentType)
	requestHeader.Set("Quire-Metadata", "tag="+value.Tag)
	header, _, err = w.sendHTTPRequest(context.Background(), w.pickAddress(), secret, "PUT", "/v1/objects/"+key, requestHeader, body)
	write.CommitStart = write.Start
	write.setCommitResult(quire.Result{Version: parseVersion(header, "Quire-Version")}, err)
	if write.IsCurrent = write.Code == "precondition_failed"; write.Code == "other" {
		write.Status = statusUnknown
	}
	if w.recorder.addRecord(write); write.Code == "outcome_unknown" {
		w.resolveTokenOutcome(write.ID, header.Get("Quire-Transaction-Id"), 0)
	}
}

func (r *Record) setOutcome(outcome *quirev1.Outcome, err error) {
	switch r.setError(err); {
	case err == nil && outcome.GetCommitted():
		r.Status, r.Version = statusCommitted, outcome.Version
	case err == nil:
		r.Status, r.Code = statusAborted, outcome.GetReason()
	case r.Code == "other" || r.Code == "outcome_unknown":
		r.Status = statusUnknown
	}
}

func (w *worker) resolveTokenOutcome(recordID, id string, snapshot uint64) {
	record, response := &Record{Kind: kindOutcome, Label: "token_resolve", ID: recordID, Start: w.recorder.getTime()}, &quirev1.ResolveOutcomeResponse{}
	_ = retryUntilSuccess(recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		err := w.callStoreMethod(ctx, w.tenant.token.Secret, "ResolveOutcome", &quirev1.ResolveOutcomeRequest{Id: id, Snapshot: snapshot}, response)
		record.Code, record.Message = "", ""
		if record.setOutcome(response.Outcome, err); errors.Is(err, quire.ErrOutcomeExpired) {
			return nil
		}
		return err
	})
	w.recorder.addRecord(record)
}

// runTokenTransaction lists a folder, moves a file and rewrites the manifest. It then resends an earlier
// request, which may have been sent under a token that has since been replaced.
func (w *worker) runTokenTransaction(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	secret, folder := w.tenant.token.Secret, w.tenant.token.Prefix+pickElement(w.random, []string{"f0/", "f1/", "http/"})
	record, read := &Record{Kind: kindTransaction, Label: "token", Principal: w.tenant.principal, Start: w.recorder.getTime(), IsFresh: true}, &quirev1.ReadResponse{}
	if err := w.callStoreMethod(ctx, secret, "Read", &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: folder}}}, read); err != nil {
		record.setError(err)
		w.recorder.addRecord(record)
		return
	}
	var items []string
	for _, entry := range read.Lists[0].Entries {
		value := &Value{Hash: hex.EncodeToString(entry.Sha256[:6]), ContentType: entry.ContentType, Tag: entry.Metadata["tag"], Size: int64(entry.Size)}
		items = append(items, formatItem(entry.Key, entry.Version, value))
	}
	for _, child := range read.Lists[0].Prefixes {
		items = append(items, child.Prefix)
	}
	record.ID, record.Snapshot, record.Steps = "token-"+w.createTag(), read.Snapshot, []Step{{Operation: "list", Key: folder, Result: joinItems(items)}}
	request := &quirev1.CommitRequest{Id: record.ID, Snapshot: read.Snapshot, Reads: []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Listing{Listing: folder}}}}
	if entries := read.Lists[0].Entries; len(entries) > 0 {
		transfer := &quirev1.Transfer{From: pickElement(w.random, entries).Key, To: w.tenant.token.Prefix + "f2/" + pickElement(w.random, fileNames), Overwrite: true}
		request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Move{Move: transfer}})
		record.Steps = append(record.Steps, Step{Operation: "move", Key: transfer.From, Destination: transfer.To, IsOverwrite: true})
	}
	body, value := w.createBody()
	put := &quirev1.Put{Key: folder + "manifest", Body: body, ContentType: value.ContentType, Metadata: map[string]string{"tag": value.Tag}}
	request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Put{Put: put}})
	record.Steps, record.CommitStart = append(record.Steps, Step{Operation: "put", Key: put.Key, Value: value}), w.recorder.getTime()
	sendCommit := func(record *Record, request *quirev1.CommitRequest) {
		response := &quirev1.CommitResponse{}
		err := w.callStoreMethod(ctx, secret, "Commit", request, response)
		if record.setOutcome(response.Outcome, err); response.IdReused {
			w.recorder.addViolation("id_reuse", "an identical resend of %q got id_reused", request.Id)
		}
		w.recorder.addRecord(record)
	}
	sendCommit(record, request)
	if record.Status == statusUnknown {
		w.resolveTokenOutcome(record.ID, record.ID, record.Snapshot)
	}
	if record.Status != statusRefused {
		w.tenant.requests = append(w.tenant.requests, request)
		earlier := pickElement(w.random, w.tenant.requests)
		sendCommit(&Record{Kind: kindOutcome, Label: "token_resend", ID: earlier.Id, Start: w.recorder.getTime()}, earlier)
	}
}

// probeNodeWithoutQuorum requires that target, which lost the majority of the voters before this call, refuses
// /readyz at once, a token after 3 s and a stated version after 5 s. The partition lasts until ctx ends.
func (w *worker) probeNodeWithoutQuorum(ctx context.Context, target *node) {
	path := fmt.Sprintf("/v1/objects/w0/f0/manifest?snapshot=%d", max(2, w.latestVersion.Load()-min(w.latestVersion.Load(), 50)))
	for startTime := time.Now(); sleepFor(ctx, 100*time.Millisecond); {
		probe := pickElement(w.random, []struct {
			label, secret, path string
			maxDelay            time.Duration
		}{
			{"readyz_without_quorum", "", "/readyz", 0},
			{"token_without_quorum", w.probeToken.Secret, path, maxRevocationDelay},
			{"version_without_quorum", w.config.Token, path, 5200 * time.Millisecond},
		})
		delay := time.Since(startTime)
		callContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		_, _, err := w.sendHTTPRequest(callContext, target.address, probe.secret, "GET", probe.path, http.Header{}, nil)
		if cancel(); delay < probe.maxDelay {
			continue
		}
		if w.recorder.addEvent(probe.label, err); err == nil || getErrorCode(err) == "not_found" {
			w.recorder.addViolation(probe.label, "node%d accepted GET %s %v after the partition began", target.index, probe.path, delay)
		}
	}
}

// inferHTTPOutcomes returns a committed outcome for each watch event that shows the unique value of an HTTP PUT.
// A PUT without a response has no transaction id that could be resolved.
func inferHTTPOutcomes(records []*Record) (outcomes []*Record) {
	for _, record := range records {
		if fields := strings.Fields(record.Result); record.Kind == kindWatch && record.Key == modelPrefix && len(fields) == 6 && strings.Contains(fields[0], "/http/") && !strings.HasSuffix(fields[0], "manifest") {
			outcomes = append(outcomes, &Record{Kind: kindOutcome, Label: "inferred", ID: "http-" + fields[5], Start: record.Start, End: record.End, Status: statusCommitted, Version: record.Version})
		}
	}
	return outcomes
}

// inferHTTPOutcomesFromReads returns a committed outcome for each HTTP PUT without a response, with the version at which
// the first read returned its key and tag. A forced recovery can end the watch with journal_truncated before the PUT's event.
func inferHTTPOutcomesFromReads(records []*Record) (outcomes []*Record) {
	pendingKeyByID := map[string]string{}
	for _, record := range records {
		if record.Label == "http_put" && record.Status == statusUnknown && record.Code == "other" {
			pendingKeyByID[record.ID] = record.Steps[len(record.Steps)-1].Key
		}
	}
	for _, record := range records {
		for _, step := range record.Steps {
			for item := range strings.SplitSeq(step.Result, ";") {
				fields := strings.Fields(item)
				if len(fields) != 6 {
					continue
				}
				// The result of a condition step has version 0.
				version, _ := strconv.ParseUint(strings.TrimPrefix(fields[1], "v"), 10, 64)
				if id := "http-" + fields[5]; version != 0 && pendingKeyByID[id] == fields[0] {
					delete(pendingKeyByID, id)
					outcomes = append(outcomes, &Record{Kind: kindOutcome, Label: "inferred", ID: id, Start: record.Start, End: record.End, Status: statusCommitted, Version: version})
				}
			}
		}
	}
	return outcomes
}

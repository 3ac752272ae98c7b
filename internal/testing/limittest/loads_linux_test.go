//go:build !race

package limittest

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const slowBytesPerSecond = 64 << 10

// load is one kind of request, which callerCount callers repeat.
type load struct {
	name        string
	callerCount int
	// isPastLimit means that no request may succeed.
	isPastLimit bool
	send        func(context.Context) error
}

func generateBytes(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	return body
}

func newPuts(prefix string, count int, body []byte, metadata map[string]string) *quirev1.CommitRequest {
	request := &quirev1.CommitRequest{}
	for index := range count {
		put := &quirev1.Put{Key: fmt.Sprintf("%s%06d", prefix, index), Body: body, Metadata: metadata}
		request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Put{Put: put}})
	}
	return request
}

// compressRepetitions returns prefix and count times text, as a sequence of gzip members.
func compressRepetitions(prefix, text string, count int) []byte {
	var members [2]bytes.Buffer
	for index, content := range []string{prefix, text} {
		writer := gzip.NewWriter(&members[index])
		_, _ = writer.Write([]byte(content))
		_ = writer.Close()
	}
	return append(members[0].Bytes(), bytes.Repeat(members[1].Bytes(), count)...)
}

func discardResult[Result any](_ Result, err error) error { return err }

// prepareLoads stores the objects that the loads read. The tenant's bucket is "heavy".
func (f *fixture) prepareLoads(t *tenant) []load {
	const maxGetCount, maxMessageMiB = 1000, 96
	body, metadata := generateBytes(32<<20), map[string]string{"name": strings.Repeat("m", keyspace.MaxMetadataBytes-100)}
	f.requireNoError(discardResult(t.client.Put(f.Context(), "heavy/medium", body[:3_000_000])))
	f.requireNoError(discardResult(t.client.Put(f.Context(), "heavy/large", body)))
	f.requireNoError(discardResult(t.client.Transact(f.Context(), func(tx *quire.Tx) error {
		for index := range maxGetCount {
			tx.Put(fmt.Sprintf("heavy/wide/%06d", index), nil, quire.WithMetadata(metadata))
		}
		return nil
	})))
	manyGets, emptyWrites := &quirev1.ReadRequest{}, &quirev1.CommitRequest{}
	for index := range maxGetCount {
		manyGets.Gets = append(manyGets.Gets, &quirev1.Get{Key: fmt.Sprintf("heavy/wide/%06d", index)})
	}
	emptyWrites.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x22, 0}, maxMessageMiB<<19))
	emptyJSONWrites := []byte(`{"writes":[` + strings.Repeat("{},", (maxMessageMiB-1)<<20/3) + "{}]}")
	compressedWrites, compressedExcess := compressRepetitions(`{"writes":[`, strings.Repeat("{},", 1<<20/3), maxMessageMiB), compressRepetitions("", strings.Repeat(" ", 1<<20), 10*maxMessageMiB)
	mostWrites, excessWrites := newPuts("heavy/many/", keyspace.MaxWriteCount, nil, nil), newPuts("heavy/many/", 10*keyspace.MaxWriteCount, nil, nil)
	oneExcessWrite := &quirev1.CommitRequest{Writes: excessWrites.Writes[:keyspace.MaxWriteCount+1]}
	mostJSONWrites, err := protojson.Marshal(mostWrites)
	f.requireNoError(err)
	largestBundle, largestMessage := newPuts("heavy/bundle/", 8000, nil, metadata), newPuts("heavy/bodies/", maxMessageMiB-1, body[:1<<20], nil)
	largeBundle, copies := &quirev1.CommitRequest{Writes: largestBundle.Writes[:2000]}, &quirev1.CommitRequest{}
	for index := range 7 {
		transfer := &quirev1.Transfer{From: "heavy/wide/", To: fmt.Sprintf("heavy/copy%d/", index), Recursive: true, Overwrite: true}
		copies.Writes = append(copies.Writes, &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}})
	}
	excessDocument := []byte("<Delete>" + strings.Repeat("<Object/>", 200_000) + "</Delete>")

	commitFramed := func(request *quirev1.CommitRequest) func(context.Context) error {
		return func(ctx context.Context) error { return discardResult(api.CommitBulk.Call(ctx, t.peer, request)) }
	}
	putOverHTTP2 := func(bytesPerSecond int) func(context.Context) error {
		return func(ctx context.Context) error {
			separate := *t
			separate.http = newHTTP2Client()
			defer separate.http.CloseIdleConnections()
			return separate.callObject(ctx, http.MethodPut, "/put", body, bytesPerSecond)
		}
	}
	return []load{
		{"Go: gets of 3 MB", 512, false, func(ctx context.Context) error { return discardResult(t.client.Get(ctx, "heavy/medium")) }},
		{"Go: puts of 32 MiB", 64, false, func(ctx context.Context) error { return discardResult(t.client.Put(ctx, "heavy/put", body)) }},
		{"Go: listings of 8 MiB", 256, false, func(ctx context.Context) error { return discardResult(t.client.List(ctx, "heavy/wide/")) }},
		{"framed: 1,000 gets of 8 KiB", 256, false, func(ctx context.Context) error { return discardResult(api.Read.Call(ctx, t.peer, manyGets)) }},
		{"framed: 100,000 writes", 16, false, commitFramed(mostWrites)},
		{"framed: 100,001 writes", 16, true, commitFramed(oneExcessWrite)},
		{"framed: 1,000,000 writes", 4, true, commitFramed(excessWrites)},
		{"framed: 16 MB of metadata", 16, false, commitFramed(largeBundle)},
		{"framed: 56 MB of copies", 64, false, commitFramed(copies)},
		{"framed: 64 MB of metadata", 4, false, commitFramed(largestBundle)},
		{"framed: 44 MiB of bodies", 4, false, commitFramed(&quirev1.CommitRequest{Writes: largestMessage.Writes[:44]})},
		{"framed: 95 MiB of bodies", 4, false, commitFramed(largestMessage)},
		{"framed: 96 MiB of empty writes", 4, true, commitFramed(emptyWrites)},
		{"Go: searches of every path", 64, false, func(ctx context.Context) error {
			return discardResult(t.client.Search(ctx, quire.MatchPath("**/*1*"), quire.WithPageSize(1000)))
		}},
		{"gRPC: 100,000 writes", 16, false, func(ctx context.Context) error { return discardResult(t.grpc.Commit(ctx, mostWrites)) }},
		{"gRPC: 96 MiB of empty writes", 8, true, func(ctx context.Context) error { return discardResult(t.grpc.Commit(ctx, emptyWrites)) }},
		{"gRPC: gets of 3 MB", 200, false, func(ctx context.Context) error {
			return discardResult(t.grpc.ReadBody(ctx, &quirev1.ReadBodyRequest{Key: "heavy/medium"}))
		}},
		{"JSON: 100,000 writes", 16, false, func(ctx context.Context) error { return t.callJSON(ctx, "Commit", mostJSONWrites, "") }},
		{"JSON: 95 MiB of empty writes", 25, true, func(ctx context.Context) error { return t.callJSON(ctx, "Commit", emptyJSONWrites, "") }},
		{"JSON: gzip of 96 MiB", 64, true, func(ctx context.Context) error { return t.callJSON(ctx, "Commit", compressedWrites, "gzip") }},
		{"JSON: gzip of 960 MiB", 64, true, func(ctx context.Context) error { return t.callJSON(ctx, "Commit", compressedExcess, "gzip") }},
		{"JSON: gets of 3 MB", 256, false, func(ctx context.Context) error {
			return t.callJSON(ctx, "ReadBody", []byte(`{"key":"heavy/medium"}`), "")
		}},
		{"HTTP: gets of 3 MB", 512, false, func(ctx context.Context) error { return t.callObject(ctx, http.MethodGet, "/medium", nil, 0) }},
		{"HTTP: puts of 32 MiB", 64, false, func(ctx context.Context) error { return t.callObject(ctx, http.MethodPut, "/put", body, 0) }},
		{"HTTP: slow puts", 1000, false, func(ctx context.Context) error {
			return t.callObject(ctx, http.MethodPut, "/put", body, slowBytesPerSecond)
		}},
		{"HTTP/2: puts of 32 MiB", 1000, false, putOverHTTP2(0)},
		{"HTTP/2: slow puts", 1000, false, putOverHTTP2(slowBytesPerSecond)},
		{"HTTP: slow gets", 256, false, func(ctx context.Context) error {
			return t.callObject(ctx, http.MethodGet, "/large", nil, slowBytesPerSecond)
		}},
		{"S3: gets of 3 MB", 512, false, func(ctx context.Context) error { return t.callS3(ctx, http.MethodGet, "/medium", nil, 0) }},
		{"S3: puts of 32 MiB", 64, false, func(ctx context.Context) error { return t.callS3(ctx, http.MethodPut, "/put", body, 0) }},
		{"S3: listings of 8 MiB", 256, false, func(ctx context.Context) error {
			return t.callS3(ctx, http.MethodGet, "?list-type=2&prefix=wide%2F", nil, 0)
		}},
		{"S3: deletes of 200,000 keys", 256, true, func(ctx context.Context) error { return t.callS3(ctx, http.MethodPost, "?delete=", excessDocument, 0) }},
		{"S3: slow puts", 1000, false, func(ctx context.Context) error {
			return t.callS3(ctx, http.MethodPut, "/put", body, slowBytesPerSecond)
		}},
		{"S3: slow gets", 256, false, func(ctx context.Context) error {
			return t.callS3(ctx, http.MethodGet, "/large", nil, slowBytesPerSecond)
		}},
	}
}

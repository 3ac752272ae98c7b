package publicapi

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func listMethods() map[string]protoreflect.MethodDescriptor {
	methods := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("quire.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				method := service.Methods().Get(methodIndex)
				methods[string(service.FullName())+"/"+string(method.Name())] = method
			}
		}
		return true
	})
	return methods
}

func TestEveryRPCHasAnAuthorizationRule(t *testing.T) {
	methods := listMethods()
	for name := range methods {
		if _, isDefined := rules[name]; !isDefined {
			t.Errorf("%s has no authorization rule; add one to rules in rules.go", name)
		}
	}
	for name := range rules {
		if methods[name] == nil {
			t.Errorf("rule %s names no RPC", name)
		}
	}
	admin := auth.Principal{Name: "admin", Rights: ^auth.RightRoot}
	if err := getRule("quire.v1.StoreService/Absent").authorizeRequest(admin, nil); !errcode.Has(err, errcode.PermissionDenied) {
		t.Errorf("a method without a rule returned %v", err)
	}
}

func appendTextFields(names []string, message protoreflect.MessageDescriptor) []string {
	for index := range message.Fields().Len() {
		switch field := message.Fields().Get(index); {
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
			names = append(names, string(message.Name())+"."+string(field.Name()))
		case field.Message() != nil && !field.IsMap():
			names = appendTextFields(names, field.Message())
		}
	}
	return names
}

// A new string or bytes field in a request that a prefix token may send could name a key.
func TestEveryTextFieldOfAnObjectRequestIsReviewed(t *testing.T) {
	confined := strings.Fields(`Get.key List.prefix ReadBodyRequest.key PinSnapshotRequest.prefix WatchRequest.prefix TakeTurnRequest.name TakeTurnRequest.prefixes
		ReadDependency.key ReadDependency.prefix ReadDependency.listing ReadDependency.witness KeyRange.start KeyRange.end
		Put.key Delete.key Transfer.from Transfer.to SearchRequest.scope SearchRequest.prefix LocateShardsRequest.prefix ConfirmSnapshotRequest.keys
		ResolveVersionsRequest.keys
		ListQuotasRequest.prefix ListQuotasRequest.start GetUsageRequest.prefix ListUsageRequest.prefix ListUsageRequest.start
		ResolveTimeRequest.prefix ResolveTimeRequest.key ListVersionsRequest.key VersionCursor.key ListRetentionsRequest.prefix ListChangesRequest.prefix
		ScanVersionsRequest.prefix ScanVersionsRequest.key ListWritesRequest.prefix`)
	boundedByConfinedField := strings.Fields(`List.start WatchRequest.start_key SearchRequest.path SearchRequest.text SearchRequest.page_token Transfer.sealed_source
		ListRetentionsRequest.start ListChangesRequest.start PastSource.start ScanVersionsRequest.start ScanVersionsRequest.delimiter ListWritesRequest.start ListWritesRequest.principal`)
	scopedToPrincipal := strings.Fields(`CommitRequest.id GetOutcomeRequest.id ResolveOutcomeRequest.id PinSnapshotRequest.pin_id
		UnpinSnapshotRequest.pin_id Put.upload_handle ReadBodyRequest.upload_handle ReadBodyRequest.read_ticket ReadRequest.read_ticket WatchRequest.read_ticket ExportHistoryRequest.read_ticket UploadPartRequest.previous_part
		FinishUploadRequest.parts RenewUploadRequest.handle_or_part TakeTurnRequest.lease EndTurnRequest.name CommitRequest.held_lease`)
	content := strings.Fields(`Put.body Put.content_type Put.expected_sha256 UploadPartRequest.data UploadPartRequest.sha256_state
		FinishUploadRequest.expected_sha256 Attributes.content_type SearchFilter.content_types GetEndpointsRequest.lineage`)
	refusedForAPrefix := []string{
		"ExportHistoryRequest.start", "ImportHistoryRequest.page",
		"ExportOutcomesRequest.cursor", "ImportOutcomesRequest.page", "GetRestoreFenceRequest.prefix", "SetRestoreFenceRequest.prefix", "SetRestoreFenceRequest.source",
		"RestoreFence.prefix", "RestoreFence.source",
		"Hold.id", "SignedChunk.token", "SignedChunk.key", "GetBodyReferencesRequest.hold_id", "GetBodyReferencesRequest.keys", "GetBodyReferencesRequest.read_ticket",
	}
	reviewed := slices.Concat(refusedForAPrefix, confined, boundedByConfinedField, scopedToPrincipal, content)
	for name, method := range listMethods() {
		if !(auth.RightRead | auth.RightWrite).Has(getRule(name).rights) {
			continue
		}
		for _, field := range appendTextFields(nil, method.Input()) {
			if !slices.Contains(reviewed, field) {
				t.Errorf("%s has the new field %s; confine it in rules.go if it names a key, and list it in this test", name, field)
			}
		}
	}
}

func TestClusterWideObjectCallsNeedATokenWithoutAPrefix(t *testing.T) {
	for _, name := range []string{
		api.ExportHistory.GetName(), api.ImportHistory.GetName(),
		api.ExportOutcomes.GetName(), api.ImportOutcomes.GetName(), api.SetRestoreFence.GetName(), api.GetRestoreFence.GetName(),
	} {
		for prefix, isExpected := range map[string]bool{"": true, "acme/": false} {
			if err := getRule(name).authorizeRequest(auth.Principal{Name: "service", Rights: auth.RightRead | auth.RightWrite, Prefix: prefix}, nil); (err == nil) != isExpected {
				t.Errorf("%s with prefix %q returned error %v", name, prefix, err)
			}
		}
	}
}

func TestResolveVersionsIsConfinedToFoldersUnderThePrefix(t *testing.T) {
	for _, testCase := range []struct {
		prefix, key string
		isAllowed   bool
	}{{"acme/", "acme/", true}, {"acme/", "acme/inbox/a", true}, {"acme/", "other/", false}, {"acme/", "", false}, {"acme/in", "acme/inbox", false}} {
		principal := auth.Principal{Name: "reader", Rights: auth.RightRead, Prefix: testCase.prefix}
		request := &quirev1.ResolveVersionsRequest{Keys: []string{"acme/inbox/", testCase.key}}
		if err := getRule(api.ResolveVersions.GetName()).authorizeRequest(principal, request); (err == nil) != testCase.isAllowed {
			t.Errorf("key %q with prefix %q returned error %v", testCase.key, testCase.prefix, err)
		}
	}
}

func TestLocateShardsIsNarrowedToThePrefix(t *testing.T) {
	rule, principal := getRule(api.LocateShards.GetName()), auth.Principal{Name: "reader", Rights: auth.RightRead, Prefix: "acme/"}
	request := &quirev1.LocateShardsRequest{}
	if err := rule.authorizeRequest(principal, request); err != nil || request.Prefix != principal.Prefix {
		t.Errorf("the empty prefix became %q with error %v, expected %q", request.Prefix, err, principal.Prefix)
	}
	if err := rule.authorizeRequest(principal, &quirev1.LocateShardsRequest{Prefix: "other/"}); !errcode.Has(err, errcode.PermissionDenied) {
		t.Errorf("a disjoint prefix returned error %v, expected permission_denied", err)
	}
}

func newGuardedRead() (context.Context, handlerFunc[quirev1.ReadRequest, quirev1.ReadResponse]) {
	return auth.WithPrincipal(context.Background(), auth.Root),
		guardHandler(&Server{}, api.Read.GetName(), func(context.Context, *quirev1.ReadRequest) (*quirev1.ReadResponse, error) { return nil, nil })
}

func TestGuardAllocatesNothingForRoot(t *testing.T) {
	ctx, read := newGuardedRead()
	request := &quirev1.ReadRequest{}
	if count := testing.AllocsPerRun(100, func() { _, _ = read(ctx, request) }); count != 0 {
		t.Errorf("a call by root made %v allocations", count)
	}
	if _, err := read(context.Background(), request); err == nil {
		t.Error("a call without a principal succeeded")
	}
}

func BenchmarkGuardForRoot(b *testing.B) {
	ctx, read := newGuardedRead()
	request := &quirev1.ReadRequest{}
	for b.Loop() {
		_, _ = read(ctx, request)
	}
}

func BenchmarkConfineFolderTransaction(b *testing.B) {
	request := &quirev1.CommitRequest{Reads: []*quirev1.ReadDependency{
		{Target: &quirev1.ReadDependency_Range{Range: &quirev1.KeyRange{Start: []byte("acme/inbox/"), End: []byte("acme/inbox0")}}},
	}}
	for range 7 {
		request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Move{Move: &quirev1.Transfer{From: "acme/inbox/a", To: "acme/archive/a"}}})
	}
	principal, commitRule := auth.Principal{Prefix: "acme/", Rights: auth.RightRead | auth.RightWrite}, getRule(api.Commit.GetName())
	for b.Loop() {
		if err := commitRule.authorizeRequest(principal, request); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=-3", "bytes=5-", "bytes=1-2,4-5", "bytes=0-18446744073709551615", "bytes=-0"} {
		f.Add(header, uint64(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint64) {
		selected, isPartial, err := parseRange(header, size)
		if err == nil && (selected.end > size || isPartial && selected.start >= selected.end || !isPartial && selected != byteRange{0, size}) {
			t.Fatalf("header %q selects %v of %d bytes", header, selected, size)
		}
	})
}

func FuzzParseConditions(f *testing.F) {
	for _, value := range []string{"*", `"a", W/"b"`, `"`, ""} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if parsed, err := parseConditions(http.Header{"If-Match": {value}}); err == nil && parsed.checkWrite("key", nil) == nil {
			t.Fatalf("If-Match %q allows a write to an absent key", value)
		}
	})
}

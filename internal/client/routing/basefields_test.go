package routing

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A field that is absent from the table stands for one that a later change adds.
func TestFindIgnoredFieldSearchesEveryDepth(t *testing.T) {
	put := &quirev1.Put{Key: "key", Metadata: map[string]string{"name": "value"}}
	request := &quirev1.CommitRequest{Writes: []*quirev1.Write{{}, {Operation: &quirev1.Write_Put{Put: put}}}}
	if field := findIgnoredField(request.ProtoReflect()); field != nil {
		t.Fatalf("release 0.5.0 knows %s", field.FullName())
	}
	const typeName protoreflect.FullName = "quire.v1.Put"
	numbers := getBaseNumbers()[typeName]
	defer func() { getBaseNumbers()[typeName] = numbers }()
	getBaseNumbers()[typeName] = slices.Clone(numbers[1:])
	if field := findIgnoredField(request.ProtoReflect()); field == nil || field.FullName() != typeName.Append("key") {
		t.Errorf("the ignored field is %v, expected Put.key", field)
	}
	if field := findIgnoredField((&quirev1.SearchRequest{Order: 100}).ProtoReflect()); field == nil || field.Name() != "order" {
		t.Errorf("the ignored field is %v, expected order", field)
	}
}

// A refused field makes its call fail until one node is upgraded, so the upgrade steps must name each call that sets one.
func TestEveryNewRequestFieldHasACompatibilityDecision(t *testing.T) {
	isRefusedByName := map[protoreflect.FullName]bool{
		"quire.v1.BeginHistoryRequest.allow_erasure":        false,
		"quire.v1.CommitRequest.depends_on_versioning":      true, // S3 writes by a token inside a bucket.
		"quire.v1.CommitRequest.held_lease":                 false,
		"quire.v1.ExportHistoryRequest.ignores_restore":     false,
		"quire.v1.ExportOutcomesRequest.after":              false,
		"quire.v1.ImportHistoryRequest.replays_inheritance": false,
		"quire.v1.PinSnapshotRequest.history_snapshot":      true, // Reads of past versions.
		"quire.v1.PurgeHistoryRequest.allow_partial_name":   false,
		"quire.v1.PurgeHistoryRequest.allow_whole_store":    false,
		"quire.v1.ReadBodyRequest.history_snapshot":         true, // Reads of past versions.
		"quire.v1.ReadRequest.history_snapshot":             true, // Reads of past versions.
		"quire.v1.ReadBodyRequest.read_ticket":              false,
		"quire.v1.ReadRequest.read_ticket":                  false,
		"quire.v1.SetRestoreFenceRequest.snapshot":          true, // Restores.
		"quire.v1.SetRestoreFenceRequest.successors":        true, // Restores.
	}
	actual := classifyNewRequestFields()
	for name, isRefused := range actual {
		if expected, isDecided := isRefusedByName[name]; !isDecided {
			t.Errorf("release 0.5.0 lacks %s; list it here, and in isSafeToIgnore unless its calls must fail on that release", name)
		} else if isRefused != expected {
			t.Errorf("the refusal of %s is %t, expected %t", name, isRefused, expected)
		}
	}
	if len(actual) != len(isRefusedByName) {
		t.Errorf("the new fields are %v, expected %d", slices.Sorted(maps.Keys(actual)), len(isRefusedByName))
	}
}

// classifyNewRequestFields maps each request field and enum value that release 0.5.0 lacks to whether the client refuses to send it.
func classifyNewRequestFields() map[protoreflect.FullName]bool {
	isRefusedByName, visitedTypes := map[protoreflect.FullName]bool{}, map[protoreflect.FullName]bool{}
	var visitMessage func(descriptor protoreflect.MessageDescriptor)
	visitMessage = func(descriptor protoreflect.MessageDescriptor) {
		if descriptor == nil || visitedTypes[descriptor.FullName()] {
			return
		}
		visitedTypes[descriptor.FullName()] = true
		for index := range descriptor.Fields().Len() {
			field := descriptor.Fields().Get(index)
			if !descriptor.IsMapEntry() && !isBaseNumber(descriptor.FullName(), int32(field.Number())) {
				message := dynamicpb.NewMessage(descriptor)
				if field.Kind() == protoreflect.Uint64Kind && !field.IsList() {
					message.Set(field, protoreflect.ValueOfUint64(1))
				}
				isRefusedByName[field.FullName()] = !isSafeToIgnore(message, field)
				continue
			}
			visitMessage(field.Message())
			for valueIndex := 0; field.Enum() != nil && valueIndex < field.Enum().Values().Len(); valueIndex++ {
				if value := field.Enum().Values().Get(valueIndex); !isBaseNumber(field.Enum().FullName(), int32(value.Number())) {
					isRefusedByName[value.FullName()] = true
				}
			}
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("quire.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				visitMessage(methods.Get(index).Input())
			}
		}
		return true
	})
	return isRefusedByName
}

package routing

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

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

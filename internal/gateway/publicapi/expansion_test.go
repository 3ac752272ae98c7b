package publicapi

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// measureReachableBytes sums the structs, slices and map entries below value, without the bytes of strings.
func measureReachableBytes(value reflect.Value) (byteCount int64) {
	switch kind := value.Kind(); {
	case kind == reflect.Interface && !value.IsNil():
		return measureReachableBytes(value.Elem())
	case kind == reflect.Pointer && !value.IsNil():
		return int64(value.Type().Elem().Size()) + measureReachableBytes(value.Elem())
	case kind == reflect.Map:
		return int64(value.Len()) * int64(value.Type().Key().Size()+value.Type().Elem().Size())
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				byteCount += measureReachableBytes(fieldValue)
			}
		}
	case kind == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		byteCount = int64(value.Cap()) * int64(value.Type().Elem().Size())
		for index := range value.Len() {
			byteCount += measureReachableBytes(value.Index(index))
		}
	}
	return byteCount
}

func FuzzEstimateCoversTheDecodedRequest(f *testing.F) {
	for _, element := range []string{"\x22\x00", "\x22\x02\x0a\x00", "\x22\x04\x1a\x02\x2a\x00", "\x1a\x02\x1a\x00", "\x22\x04\x0a\x02\x2a\x00", "\x0a\x00", "\xff"} {
		f.Add(bytes.Repeat([]byte(element), 300))
	}
	for _, element := range []string{`{}`, `{"put":{}}`, `{"copy":{"attributes":{"metadata":{"":""}}}}`} {
		f.Add([]byte(`{"writes":[` + strings.Repeat(element+",", 300) + element + `]}`))
	}
	commitShape := newMessageShape((&quirev1.CommitRequest{}).ProtoReflect().Descriptor())
	finishShape := newMessageShape((&quirev1.FinishUploadRequest{}).ProtoReflect().Descriptor())
	f.Fuzz(func(t *testing.T, data []byte) {
		// A decoder that fails has still allocated.
		commit, finish, jsonCommit := &quirev1.CommitRequest{}, &quirev1.FinishUploadRequest{}, &quirev1.CommitRequest{}
		_, _, _ = commit.UnmarshalVTUnsafe(data), finish.UnmarshalVTUnsafe(data), protojson.Unmarshal(data, jsonCommit)
		for decoded, estimatedBytes := range map[any]int64{
			commit:     commitShape.estimateDecodedBytes(data, math.MaxInt64),
			finish:     finishShape.estimateDecodedBytes(data, math.MaxInt64),
			jsonCommit: estimateDecodedJSONBytes(data),
		} {
			if actualBytes := measureReachableBytes(reflect.ValueOf(decoded)); actualBytes > estimatedBytes {
				t.Errorf("the %T takes %d bytes, and the estimate is %d", decoded, actualBytes, estimatedBytes)
			}
		}
	})
}

package routing

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// baseFieldTable has a line for each message and enum in the requests of release 0.5.0: its name, and the numbers of its
// fields or values. It never changes. That release ignores all others, whereas later ones refuse what they do not know.
//
//go:embed basefields.txt
var baseFieldTable string

var getBaseNumbers = sync.OnceValue(func() map[protoreflect.FullName][]string {
	numbersByType := map[protoreflect.FullName][]string{}
	for line := range strings.Lines(baseFieldTable) {
		columns := strings.Fields(line)
		numbersByType[protoreflect.FullName(columns[0])] = columns[1:]
	}
	return numbersByType
})

func isBaseNumber(typeName protoreflect.FullName, number int32) bool {
	return slices.Contains(getBaseNumbers()[typeName], strconv.Itoa(int(number)))
}

// isSafeToIgnore reports whether a node that ignores field still does what message asks.
func isSafeToIgnore(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	switch field.FullName() {
	case "quire.v1.ReadRequest.history_snapshot", "quire.v1.ReadBodyRequest.history_snapshot", "quire.v1.PinSnapshotRequest.history_snapshot":
		// No erasure or purge is after the snapshot and through such a version.
		return message.Get(field).Uint() <= message.Get(message.Descriptor().Fields().ByName("snapshot")).Uint()
	case "quire.v1.PurgeHistoryRequest.allow_partial_name", "quire.v1.PurgeHistoryRequest.allow_whole_store", "quire.v1.BeginHistoryRequest.allow_erasure",
		"quire.v1.ExportHistoryRequest.ignores_restore", "quire.v1.ImportHistoryRequest.replays_inheritance":
		// These waive checks that release 0.5.0 lacks.
		return true
	case "quire.v1.ReadRequest.read_ticket", "quire.v1.ReadBodyRequest.read_ticket":
		// Only a cluster without such a node issues one.
		return true
	case "quire.v1.CommitRequest.held_lease":
		// It only widens the lease of the next attempt.
		return true
	case "quire.v1.ExportOutcomesRequest.after":
		// The call changes nothing, and its caller requires the confirmation in the response.
		return true
	}
	return false
}

// findIgnoredField returns a field of message, at any depth, without which release 0.5.0 would serve another request, or nil.
func findIgnoredField(message protoreflect.Message) (ignored protoreflect.FieldDescriptor) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case !isBaseNumber(message.Descriptor().FullName(), int32(field.Number())):
			if !isSafeToIgnore(message, field) {
				ignored = field
			}
		case field.IsMap():
			value.Map().Range(func(_ protoreflect.MapKey, element protoreflect.Value) bool {
				ignored = findIgnoredValue(field.MapValue(), element)
				return ignored == nil
			})
		case field.IsList():
			for index := 0; index < value.List().Len() && ignored == nil; index++ {
				ignored = findIgnoredValue(field, value.List().Get(index))
			}
		default:
			ignored = findIgnoredValue(field, value)
		}
		return ignored == nil
	})
	return ignored
}

func findIgnoredValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.FieldDescriptor {
	switch {
	case field.Message() != nil:
		return findIgnoredField(value.Message())
	case field.Enum() != nil && !isBaseNumber(field.Enum().FullName(), int32(value.Enum())):
		return field
	}
	return nil
}

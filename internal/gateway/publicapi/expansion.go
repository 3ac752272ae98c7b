package publicapi

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Upper bounds on the memory of decoded values, apart from the bytes of strings.
const (
	// messageHeaderBytes is the state of a generated struct, a oneof's wrapper and the slot of a growing slice.
	messageHeaderBytes = 88
	fieldBytes         = 24
	// elementBytes is the slot of a string in a growing slice.
	elementBytes = 56
	// mapBytes is a map with up to eight entries.
	mapBytes       = 336
	jsonValueBytes = 176
)

// messageShape is what determines the size of a decoded message. Two bytes on the wire can be a
// struct of a hundred, so a request is measured before it is decoded.
type messageShape struct {
	descriptor  protoreflect.MessageDescriptor
	structBytes int64
	// fields is indexed by field number.
	fields []fieldShape
}

type fieldShape struct {
	isKnown, isList, isNumeric, isMap bool
	message                           *messageShape
}

// newMessageShape requires a descriptor that does not contain itself.
func newMessageShape(descriptor protoreflect.MessageDescriptor) *messageShape {
	fields := descriptor.Fields()
	shape := &messageShape{descriptor: descriptor, structBytes: int64(messageHeaderBytes + fieldBytes*fields.Len())}
	for index := range descriptor.Oneofs().Len() {
		shape.structBytes -= int64(fieldBytes * (descriptor.Oneofs().Get(index).Fields().Len() - 1))
	}
	for index := range fields.Len() {
		field := fields.Get(index)
		added := fieldShape{isKnown: true, isList: field.IsList(), isMap: field.IsMap()}
		if field.Message() != nil {
			added.message = newMessageShape(field.Message())
		} else {
			added.isNumeric = field.Kind() != protoreflect.StringKind && field.Kind() != protoreflect.BytesKind
		}
		for len(shape.fields) <= int(field.Number()) {
			shape.fields = append(shape.fields, fieldShape{})
		}
		shape.fields[field.Number()] = added
	}
	return shape
}

// estimateDecodedBytes bounds the memory that decoding data retains, if strings alias it. It stops
// once that exceeds limitBytes.
func (s *messageShape) estimateDecodedBytes(data []byte, limitBytes int64) int64 {
	total, hasMap := s.structBytes, false
	for len(data) > 0 && total <= limitBytes {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		valueLength := protowire.ConsumeFieldValue(number, wireType, data[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			// The decoder of the framed protocol accepts some encodings that protowire does not.
			return total + int64(len(data))*jsonValueBytes
		}
		value := data[tagLength:][:valueLength]
		data = data[tagLength+valueLength:]
		var field fieldShape
		if int(number) < len(s.fields) {
			field = s.fields[number]
		}
		if field.isMap && !hasMap {
			total, hasMap = total+mapBytes, true
		}
		switch {
		case !field.isKnown:
			total += 2 * int64(tagLength+valueLength)
		case field.message != nil && wireType == protowire.BytesType:
			content, _ := protowire.ConsumeBytes(value)
			total += field.message.estimateDecodedBytes(content, limitBytes-total)
		case field.isList && field.isNumeric:
			total += fieldBytes * int64(valueLength)
		case field.isList:
			total += elementBytes
		}
	}
	return total
}

// estimateDecodedJSONBytes is estimateDecodedBytes for JSON, in which a comma or an opening bracket
// precedes every element and every member. The struct of the request itself counts as two values.
func estimateDecodedJSONBytes(data []byte) int64 {
	return jsonValueBytes * int64(2+bytes.Count(data, []byte{','})+bytes.Count(data, []byte{'{'})+bytes.Count(data, []byte{'['}))
}

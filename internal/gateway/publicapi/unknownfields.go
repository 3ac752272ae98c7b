package publicapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// refuseUnknownFields returns an error if data has a field that a later release may have defined, since the decoder
// would ignore it. Reserved fields come from earlier clients. Malformed data is left to the decoder.
func (s *messageShape) refuseUnknownFields(data []byte) error {
	for len(data) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		valueLength := protowire.ConsumeFieldValue(number, wireType, data[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			return nil
		}
		if int(number) >= len(s.fields) || !s.fields[number].isKnown {
			if !s.descriptor.ReservedRanges().Has(number) {
				return errcode.New(errcode.InvalidArgument, "field %d of %s is unknown to the release of this node; upgrade the cluster, or omit the field", number, s.descriptor.Name())
			}
		} else if message := s.fields[number].message; message != nil && wireType == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(data[tagLength:])
			if err := message.refuseUnknownFields(content); err != nil {
				return err
			}
		}
		data = data[tagLength+valueLength:]
	}
	return nil
}

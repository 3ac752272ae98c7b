package object

import "bytes"

// FindMetadata returns the metadata of encoded, a descriptor or its header, with name. It is "" if encoded is malformed.
func FindMetadata(encoded []byte, name string) string {
	var decoded Descriptor
	if !bytes.Contains(encoded, []byte(name)) || decoded.DecodeHeader(encoded) != nil {
		return ""
	}
	return decoded.Metadata[name]
}

// RemoveMetadata returns encoded itself unless it has metadata with name.
func RemoveMetadata(encoded []byte, name string) ([]byte, error) {
	if FindMetadata(encoded, name) == "" {
		return encoded, nil
	}
	var decoded Descriptor
	err := decoded.Decode(encoded)
	delete(decoded.Metadata, name)
	return decoded.Append(nil), err
}

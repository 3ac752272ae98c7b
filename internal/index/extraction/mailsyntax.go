package extraction

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/emersion/go-message"
	"github.com/emersion/go-message/textproto"
)

const maxMailHeaderBytes = 1 << 20

// cutHeader parses the header of a message or a part. body is a subslice of entity.
func cutHeader(entity []byte) (header message.Header, body []byte, isValid bool) {
	source := bytes.NewReader(entity[:min(len(entity), maxMailHeaderBytes)])
	reader := bufio.NewReader(source)
	fields, err := textproto.ReadHeader(reader)
	headerBytes := int(source.Size()) - source.Len() - reader.Buffered()
	return message.Header{Header: fields}, entity[headerBytes:], (err == nil || errors.Is(err, io.EOF)) && headerBytes < maxMailHeaderBytes
}

// partDelimiter describes a boundary line of a multipart body.
type partDelimiter struct {
	isFound bool
	// startsPart is false for the final delimiter.
	startsPart bool
	lineEnd    []byte
}

// cutAtDelimiter splits body around its first boundary line. It returns subslices, whereas the multipart
// reader of go-message would need a copy at each level of nesting, and discards the preamble and the epilogue.
func cutAtDelimiter(body []byte, boundary string) (before, after []byte, delimiter partDelimiter) {
	prefix, offset := []byte("--"+boundary), 0
	for line := range bytes.Lines(body) {
		if suffix, hasPrefix := bytes.CutPrefix(line, prefix); hasPrefix {
			if suffix = bytes.TrimSpace(suffix); len(suffix) == 0 || string(suffix) == "--" {
				lineEnd := line[len(bytes.TrimRight(line, "\r\n")):]
				return body[:offset], body[offset+len(line):], partDelimiter{isFound: true, startsPart: len(suffix) == 0, lineEnd: lineEnd}
			}
		}
		offset += len(line)
	}
	return body, nil, partDelimiter{}
}

func getTransferEncoding(header message.Header) string {
	return strings.ToLower(header.Get("Content-Transfer-Encoding"))
}

// decodeTransferEncoding returns the content up to the first error.
func decodeTransferEncoding(body []byte, encoding string) ([]byte, error) {
	var header message.Header
	header.Set("Content-Transfer-Encoding", encoding)
	entity, err := message.New(header, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// No encoding is shorter than its content, so the buffer never grows.
	content := bytes.NewBuffer(make([]byte, 0, len(body)+bytes.MinRead))
	if _, err = content.ReadFrom(entity.Body); bytes.HasPrefix(body, content.Bytes()) {
		return body[:content.Len()], err // Each level of nesting would retain its copy.
	}
	return content.Bytes(), err
}

package extraction

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"mime"
	"regexp"
	"strings"

	"github.com/emersion/go-message"
	"github.com/emersion/go-message/textproto"

	"github.com/palisade-docs/quire/internal/base/contenttype"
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

// fieldParameter matches a name with a quoted value, or with any text up to the next semicolon.
var fieldParameter = regexp.MustCompile(`([\w*-]+)\s*=\s*(?:"((?:[^"\\]|\\.)*)|([^;"\\]*))`)

// parseFieldValue parses Content-Type or Content-Disposition. Like mail programs, it accepts parameters with
// missing quotes, and takes the first of repeated ones. It does not decode encoded words.
func parseFieldValue(field string) (value string, parameters map[string]string) {
	const maxParameterCount = 64
	if field == "" {
		return "", nil
	}
	value, parameters, err := mime.ParseMediaType(field)
	if err == nil {
		return value, parameters
	}
	quoted, seenNames := []string{"text/plain"}, map[string]bool{}
	for _, match := range fieldParameter.FindAllStringSubmatch(field, maxParameterCount) {
		if name := strings.ToLower(match[1]); !seenNames[name] {
			quoted, seenNames[name] = append(quoted, name+`="`+match[2]+strings.TrimSpace(match[3])+`"`), true
		}
	}
	_, parameters, _ = mime.ParseMediaType(strings.Join(quoted, ";"))
	value, _, _ = strings.Cut(contenttype.GetMediaType(field), " ")
	return value, parameters
}

// joinFlowedLines removes the soft line breaks of RFC 3676 with DelSp=yes, which may be within a word.
func joinFlowedLines(text []byte) []byte {
	const noFlowedLine = -1
	joined, flowedQuoteDepth := make([]byte, 0, len(text)+1), noFlowedLine
	for len(text) > 0 {
		var line []byte
		line, text = contenttype.CutLine(text)
		quoteDepth := len(line) - len(bytes.TrimLeft(line, ">"))
		content := bytes.TrimPrefix(line[quoteDepth:], []byte(" "))
		isSignatureSeparator := string(content) == "-- "
		if quoteDepth == flowedQuoteDepth && !isSignatureSeparator {
			joined, line = joined[:len(joined)-len(" \n")], content
		}
		joined, flowedQuoteDepth = append(append(joined, line...), '\n'), noFlowedLine
		if bytes.HasSuffix(content, []byte(" ")) && !isSignatureSeparator {
			flowedQuoteDepth = quoteDepth
		}
	}
	return joined
}

func getTransferEncoding(header message.Header) string {
	return strings.ToLower(header.Get("Content-Transfer-Encoding"))
}

// decodeTransferEncoding returns the content up to the first error. It may use buffer.
func decodeTransferEncoding(body []byte, encoding string, buffer []byte) ([]byte, error) {
	var header message.Header
	header.Set("Content-Transfer-Encoding", encoding)
	entity, err := message.New(header, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(buffer[:0])
	if _, err = content.ReadFrom(entity.Body); bytes.HasPrefix(body, content.Bytes()) {
		return body[:content.Len()], err // Each level of nesting would retain its copy.
	}
	return content.Bytes(), err
}

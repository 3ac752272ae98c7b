package txnrequest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// decoder reads the tokens of one JSON document. Unlike json.Unmarshal it matches names exactly,
// rejects duplicates and knows the position of each value.
type decoder struct {
	input  []byte
	tokens *json.Decoder
}

// location identifies a value for an error message.
type location struct {
	// path is, for example, "writes[2].key".
	path   string
	offset int
}

// newDecoder checks the encoding and syntax of input, so that reading a token cannot fail.
func newDecoder(input []byte) (*decoder, error) {
	d := &decoder{input: input, tokens: json.NewDecoder(bytes.NewReader(input))}
	d.tokens.UseNumber()
	for offset := 0; offset < len(input); {
		character, size := utf8.DecodeRune(input[offset:])
		if character == utf8.RuneError && size == 1 {
			return nil, d.newError(location{"request", offset}, "byte 0x%02x is not valid UTF-8; save the request as UTF-8", input[offset])
		}
		offset += size
	}
	if json.Valid(input) {
		return d, nil
	}
	err := json.Unmarshal(input, new(json.RawMessage))
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset := max(0, int(syntaxErr.Offset)-1)
		return nil, d.newError(location{"request", offset}, "not valid JSON: %s", explainSyntaxError(input, offset, syntaxErr))
	}
	return nil, err
}

func (d *decoder) newError(at location, format string, arguments ...any) error {
	preceding := d.input[:at.offset]
	line := 1 + bytes.Count(preceding, []byte("\n"))
	column := 1 + utf8.RuneCount(preceding[bytes.LastIndexByte(preceding, '\n')+1:])
	return errcode.New(errcode.InvalidArgument, "%s (line %d, column %d): %s", at.path, line, column, fmt.Sprintf(format, arguments...))
}

// locateNext returns the location of the next token.
func (d *decoder) locateNext(path string) location {
	rest := bytes.TrimLeft(d.input[d.tokens.InputOffset():], " \t\r\n,:")
	return location{path, len(d.input) - len(rest)}
}

func (d *decoder) readToken() json.Token {
	token, _ := d.tokens.Token() // newDecoder has checked the syntax.
	return token
}

func (d *decoder) newTypeError(at location, expected string) error {
	found := "a number"
	switch d.input[at.offset] {
	case '{':
		found = "an object"
	case '[':
		found = "an array"
	case '"':
		found = "a string"
	case 't', 'f':
		found = "a boolean"
	case 'n':
		found = "null"
	}
	return d.newError(at, "expected %s, found %s", expected, found)
}

// readObject calls readField for each member whose value is not null, and returns their locations
// by name. allowedNames restricts the names unless it is nil.
func (d *decoder) readObject(at location, allowedNames []string, readField func(name string, at location) error) (map[string]location, error) {
	if d.readToken() != json.Delim('{') {
		return nil, d.newTypeError(at, "an object")
	}
	fields, seenNames := make(map[string]location), make(map[string]bool)
	for d.tokens.More() {
		nameAt := d.locateNext(at.path)
		name, err := d.readString(nameAt)
		if err != nil {
			return nil, err
		}
		if allowedNames != nil && !slices.Contains(allowedNames, name) {
			return nil, d.newError(nameAt, "unknown field %.60q; expected one of %s", name, strings.Join(allowedNames, ", "))
		}
		if seenNames[name] {
			return nil, d.newError(nameAt, "duplicate field %.60q", name)
		}
		seenNames[name] = true
		valueAt := d.locateNext(strings.TrimPrefix(at.path+"."+name, "request."))
		if d.input[valueAt.offset] == 'n' {
			d.readToken()
			continue
		}
		fields[name] = valueAt
		if err := readField(name, valueAt); err != nil {
			return nil, err
		}
	}
	d.readToken()
	return fields, nil
}

func readArray[Element any](d *decoder, at location, readElement func(location) (Element, error)) ([]Element, error) {
	if d.readToken() != json.Delim('[') {
		return nil, d.newTypeError(at, "an array")
	}
	var elements []Element
	for d.tokens.More() {
		element, err := readElement(d.locateNext(fmt.Sprintf("%s[%d]", at.path, len(elements))))
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	d.readToken()
	return elements, nil
}

// escapePattern matches each escape sequence of a JSON string, a surrogate pair as one. Its group
// captures a surrogate that is not part of a pair.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

func (d *decoder) readString(at location) (string, error) {
	text, isString := d.readToken().(string)
	if !isString {
		return "", d.newTypeError(at, "a string")
	}
	// encoding/json decodes an unpaired surrogate as U+FFFD, which would name a different key.
	if strings.ContainsRune(text, utf8.RuneError) {
		for _, match := range escapePattern.FindAllSubmatch(d.input[at.offset:d.tokens.InputOffset()], -1) {
			if match[1] != nil {
				return "", d.newError(at, "%s is an unpaired surrogate, which UTF-8 cannot encode", match[1])
			}
		}
	}
	return text, nil
}

func (d *decoder) readBool(at location) (bool, error) {
	value, isBool := d.readToken().(bool)
	if !isBool {
		return false, d.newTypeError(at, "true or false")
	}
	return value, nil
}

func (d *decoder) readVersion(at location) (uint64, error) {
	number, isNumber := d.readToken().(json.Number)
	if !isNumber {
		return 0, d.newTypeError(at, "a version number")
	}
	version, err := strconv.ParseUint(number.String(), 10, 64)
	if err != nil || version == 0 {
		return 0, d.newError(at, "expected a version, which is a positive integer, found %.40s", number)
	}
	return version, nil
}

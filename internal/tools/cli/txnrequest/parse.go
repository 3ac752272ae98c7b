package txnrequest

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"maps"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/localpath"
)

const maxRequestBytes = 256 << 20

// Request is a parsed transaction request.
type Request struct {
	// ID is empty and Snapshot is 0 if the request leaves them out.
	ID       string
	Snapshot keyspace.Version
	Reads    []Read
	Writes   []Write
}

// Read is a key, or every key under a prefix, on which the transaction depends.
type Read struct {
	Key      string
	IsPrefix bool
}

// Operation is the `op` of a write.
type Operation string

// The operations of a write.
const (
	OperationPut    Operation = "put"
	OperationDelete Operation = "delete"
	OperationMove   Operation = "move"
	OperationCopy   Operation = "copy"
)

// Write is one element of `writes`. Only the fields of its Operation are set.
type Write struct {
	Operation     Operation
	Key, From, To string
	// The body of a put is the file at File if that is set, and otherwise Text.
	Text, File  string
	ContentType string
	Metadata    map[string]string
	SHA256      *[sha256.Size]byte

	IsRecursive, CanOverwrite, AllowsWholeStore bool
}

var (
	requestFields = []string{"id", "snapshot", "reads", "writes"}
	readFields    = []string{"key", "prefix"}
	writeFields   = []string{"op", "key", "text", "file", "content_type", "metadata", "sha256", "from", "to", "overwrite", "recursive", "allow_whole_store"}

	operationFields = map[Operation]struct{ required, optional []string }{
		OperationPut:    {[]string{"op", "key"}, []string{"text", "file", "content_type", "metadata", "sha256"}},
		OperationDelete: {[]string{"op", "key"}, []string{"recursive", "allow_whole_store"}},
		OperationMove:   {[]string{"op", "from", "to"}, []string{"overwrite", "recursive", "allow_whole_store"}},
		OperationCopy:   {[]string{"op", "from", "to"}, []string{"overwrite", "recursive", "allow_whole_store"}},
	}
)

// Parse reads one request in UTF-8, or in UTF-16 with a byte order mark.
func Parse(reader io.Reader) (*Request, error) {
	input, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), maxRequestBytes+1))
	if err != nil {
		return nil, err
	}
	if len(input) > maxRequestBytes {
		return nil, errcode.New(errcode.TooLarge, `request exceeds %d bytes; give large bodies as "file"`, maxRequestBytes)
	}
	if len(bytes.TrimSpace(input)) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, `request is empty; expected a JSON object with "writes"`)
	}
	d, err := newDecoder(input)
	if err != nil {
		return nil, err
	}
	return d.readRequest(d.locateNext("request"))
}

func (d *decoder) readRequest(at location) (*Request, error) {
	request := &Request{}
	fields, err := d.readObject(at, requestFields, func(name string, at location) (err error) {
		switch name {
		case "id":
			request.ID, err = d.readID(at)
		case "snapshot":
			request.Snapshot, err = d.readVersion(at)
		case "reads":
			request.Reads, err = readArray(d, at, d.readDependency)
		case "writes":
			request.Writes, err = readArray(d, at, d.readWrite)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if _, hasWrites := fields["writes"]; !hasWrites {
		return nil, d.newError(at, `missing field "writes"`)
	}
	if len(request.Reads) > 0 && request.Snapshot == 0 {
		return nil, d.newError(fields["reads"], `reads need "snapshot", the version at which they were made; "quire ls --json" prints it`)
	}
	return request, nil
}

func (d *decoder) readID(at location) (string, error) {
	id, err := d.readString(at)
	if err == nil && (id == "" || len(id) > keyspace.MaxTransactionIDBytes) {
		err = d.newError(at, "has %d bytes; expected 1 to %d, or no id to have one generated", len(id), keyspace.MaxTransactionIDBytes)
	}
	return id, err
}

// readKey reads a string that validate accepts.
func (d *decoder) readKey(at location, validate func(string) error) (string, error) {
	key, err := d.readString(at)
	if err != nil {
		return "", err
	}
	if err := validate(key); err != nil {
		return "", d.newError(at, "%s", errcode.From(err).Message)
	}
	return key, nil
}

func (d *decoder) readDependency(at location) (Read, error) {
	var read Read
	fields, err := d.readObject(at, readFields, func(name string, at location) (err error) {
		if read.IsPrefix = name == "prefix"; read.IsPrefix {
			read.Key, err = d.readKey(at, keyspace.ValidatePrefix)
		} else {
			read.Key, err = d.readKey(at, keyspace.ValidateKey)
		}
		return err
	})
	if err == nil && len(fields) != 1 {
		err = d.newError(at, `expected exactly one of "key" and "prefix"`)
	}
	return read, err
}

func (d *decoder) readWrite(at location) (Write, error) {
	var write Write
	fields, err := d.readObject(at, writeFields, func(name string, at location) error {
		return d.readWriteField(&write, name, at)
	})
	if err == nil {
		err = d.validateWrite(write, fields, at)
	}
	return write, err
}

func (d *decoder) readWriteField(write *Write, name string, at location) (err error) {
	switch name {
	case "op":
		var operation string
		operation, err = d.readString(at)
		write.Operation = Operation(operation)
	case "key":
		write.Key, err = d.readString(at)
	case "from":
		write.From, err = d.readString(at)
	case "to":
		write.To, err = d.readString(at)
	case "text":
		write.Text, err = d.readString(at)
	case "file":
		if write.File, err = d.readString(at); err == nil && write.File == "" {
			err = d.newError(at, "expected a file path, found an empty string")
		} else if localpath.IsRemote(write.File) {
			err = d.newError(at, "expected a local file path, found a URL or HOST:PATH")
		}
	case "content_type":
		write.ContentType, err = d.readString(at)
	case "metadata":
		write.Metadata = make(map[string]string)
		_, err = d.readObject(at, nil, func(name string, at location) (err error) {
			write.Metadata[name], err = d.readString(at)
			return err
		})
	case "sha256":
		write.SHA256, err = d.readSHA256(at)
	case "overwrite":
		write.CanOverwrite, err = d.readBool(at)
	case "recursive":
		write.IsRecursive, err = d.readBool(at)
	case "allow_whole_store":
		write.AllowsWholeStore, err = d.readBool(at)
	}
	return err
}

func (d *decoder) readSHA256(at location) (*[sha256.Size]byte, error) {
	text, err := d.readString(at)
	if err != nil {
		return nil, err
	}
	sum, err := hex.DecodeString(text)
	if err != nil || len(sum) != sha256.Size {
		return nil, d.newError(at, "expected %d hexadecimal digits, found %.80q", 2*sha256.Size, text)
	}
	return (*[sha256.Size]byte)(sum), nil
}

func (d *decoder) validateWrite(write Write, fields map[string]location, at location) error {
	operationAt, hasOperation := fields["op"]
	if !hasOperation {
		return d.newError(at, `missing field "op": put, delete, move or copy`)
	}
	expected, isKnown := operationFields[write.Operation]
	if !isKnown {
		return d.newError(operationAt, "unknown operation %.60q; expected put, delete, move or copy", write.Operation)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(expected.required, name) && !slices.Contains(expected.optional, name) {
			return d.newError(fields[name], "a %s has no field %q", write.Operation, name)
		}
	}
	for _, name := range expected.required {
		if _, isPresent := fields[name]; !isPresent {
			return d.newError(at, "a %s needs the field %q", write.Operation, name)
		}
	}
	for _, operand := range []struct{ name, value string }{{"key", write.Key}, {"from", write.From}, {"to", write.To}} {
		operandAt, isPresent := fields[operand.name]
		switch err := keyspace.ValidateKey(operand.value); {
		case !isPresent || err == nil:
		case operand.value != "" || !write.IsRecursive:
			return d.newError(operandAt, "%s", errcode.From(err).Message)
		case !write.AllowsWholeStore:
			return d.newError(operandAt, `the prefix is empty, which is the whole store; name a directory, or add "allow_whole_store": true`)
		}
	}
	if _, hasText := fields["text"]; write.Operation == OperationPut && hasText == (write.File != "") {
		return d.newError(at, `a put needs exactly one of "text" and "file"`)
	}
	return nil
}

package history

import (
	"slices"
	"strings"
)

// execution is the result of applying the writes of a commit request to a snapshot.
type execution struct {
	model    *model
	snapshot uint64
	// changes maps each written key to its last content, which is nil for a deletion.
	changes map[string]*Content
	// dependencies holds the reads of the request, and those that its writes imply.
	dependencies []Query
	// refusal is the error with which the request must fail, or "".
	refusal string
}

func (m *model) executeRequest(request *Operation, snapshot uint64) *execution {
	e := &execution{model: m, snapshot: snapshot, changes: map[string]*Content{}, dependencies: slices.Clone(request.Dependencies)}
	for _, write := range request.Writes {
		if write.Kind != WritePut && write.Kind != WriteDelete && write.Key == write.Destination {
			e.refusal = ErrorInvalidArgument
		}
	}
	for index := 0; index < len(request.Writes) && e.refusal == ""; index++ {
		e.refusal = e.applyWrite(&request.Writes[index])
	}
	return e
}

func (e *execution) applyWrite(write *Write) (refusal string) {
	switch {
	case write.Kind == WritePut:
		e.changes[write.Key] = &write.Content
		return ""
	case write.Kind == WriteDelete && !write.IsRecursive:
		e.changes[write.Key] = nil
		return ""
	}
	sources := e.readContents(write.Key, write.IsRecursive)
	if write.Kind != WriteCopy {
		for key := range sources {
			e.changes[key] = nil
		}
	}
	if write.Kind == WriteDelete {
		return ""
	}
	if len(sources) == 0 {
		return ErrorNotFound
	}
	for key, content := range sources {
		destination := write.Destination + strings.TrimPrefix(key, write.Key)
		if !write.IsOverwrite && len(e.readContents(destination, false)) > 0 {
			return ErrorAlreadyExists
		}
		e.changes[destination] = content
	}
	return ""
}

// readContents returns the object at key, or those under it, as the transaction sees them.
func (e *execution) readContents(key string, isRecursive bool) map[string]*Content {
	contents := map[string]*Content{}
	if _, isWritten := e.changes[key]; isRecursive || !isWritten {
		query := Query{Key: key, IsListing: isRecursive, IsRecursive: isRecursive}
		e.dependencies = append(e.dependencies, query)
		for _, object := range e.model.answerQuery(query, e.snapshot).objects {
			contents[object.Key] = &object.Content
		}
	}
	for writtenKey, content := range e.changes {
		switch isMatch := writtenKey == key || isRecursive && strings.HasPrefix(writtenKey, key); {
		case isMatch && content == nil:
			delete(contents, writtenKey)
		case isMatch:
			contents[writtenKey] = content
		}
	}
	return contents
}

// findOverwrites returns the writes up to version through that conflict with the request.
func (e *execution) findOverwrites(through uint64, selectWrites witnessRule) []overwrite {
	return e.model.findOverwrites(e.dependencies, e.snapshot, through, selectWrites)
}

package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path"

	"github.com/palisade-docs/quire"
)

const (
	filesPerFolder = 24
	filesPerMove   = 6
	fileBytes      = 2048
)

// folder is one team's inbox and archive. Each of its files is always in exactly one of the two.
type folder struct {
	prefix string
}

// manifest is the JSON object that each folder transaction rewrites.
type manifest struct {
	InboxFiles   int   `json:"inbox_files"`
	Transactions int64 `json:"transactions"`
}

func (f folder) getInboxPrefix() string   { return f.prefix + "inbox/" }
func (f folder) getArchivePrefix() string { return f.prefix + "archive/" }
func (f folder) getManifestKey() string   { return f.prefix + "inbox.manifest" }

func getFileName(index int) string { return fmt.Sprintf("note-%02d.txt", index) }

func (f folder) buildFileBody(name string) []byte {
	return bytes.Repeat([]byte(f.prefix+name+"\n"), fileBytes)[:fileBytes]
}

func (f folder) putManifest(tx *quire.Tx, content manifest) error {
	body, err := json.Marshal(content)
	tx.Put(f.getManifestKey(), body)
	return err
}

func (f folder) createFiles(tx *quire.Tx) error {
	for index := range filesPerFolder {
		name := getFileName(index)
		tx.Put(f.getInboxPrefix()+name, f.buildFileBody(name))
	}
	return f.putManifest(tx, manifest{InboxFiles: filesPerFolder})
}

// moveFiles is the folder transaction. It archives six files, or restores six if the inbox is empty.
func (f folder) moveFiles(ctx context.Context, tx *quire.Tx) error {
	state, err := tx.Read(ctx, quire.Reads{Gets: []string{f.getManifestKey()}, Lists: []string{f.getInboxPrefix()}})
	if err != nil {
		return err
	}
	content, err := f.parseManifest(state.Gets[0])
	if err != nil {
		return err
	}
	source, destination := state.Lists[0], f.getArchivePrefix()
	content.InboxFiles = len(source.Entries) - filesPerMove
	if len(source.Entries) == 0 {
		if source, err = tx.List(ctx, f.getArchivePrefix()); err != nil {
			return err
		}
		destination, content.InboxFiles = f.getInboxPrefix(), filesPerMove
	}
	if len(source.Entries) < filesPerMove {
		return fmt.Errorf("%s lists %d files to move; expected at least %d", f.prefix, len(source.Entries), filesPerMove)
	}
	for _, entry := range source.Entries[:filesPerMove] {
		tx.Move(entry.Key, destination+path.Base(entry.Key))
	}
	content.Transactions++
	return f.putManifest(tx, content)
}

func (f folder) parseManifest(object *quire.Object) (manifest, error) {
	var content manifest
	if object == nil {
		return content, fmt.Errorf("%s is missing", f.getManifestKey())
	}
	if err := json.Unmarshal(object.Body, &content); err != nil {
		return content, fmt.Errorf("parse %s: %w", f.getManifestKey(), err)
	}
	return content, nil
}

// verifyFiles checks that snapshot holds each file once with its original body, and a manifest that
// matches the inbox. It returns that manifest.
func (f folder) verifyFiles(ctx context.Context, snapshot *quire.Snapshot) (manifest, error) {
	keys := []string{f.getManifestKey()}
	for index := range filesPerFolder {
		keys = append(keys, f.getInboxPrefix()+getFileName(index), f.getArchivePrefix()+getFileName(index))
	}
	state, err := snapshot.Read(ctx, quire.Reads{Gets: keys, Lists: []string{f.getInboxPrefix()}})
	if err != nil {
		return manifest{}, err
	}
	for index := range filesPerFolder {
		name, file, archivedFile := getFileName(index), state.Gets[1+2*index], state.Gets[2+2*index]
		if (file == nil) == (archivedFile == nil) {
			return manifest{}, fmt.Errorf("%s of %s is not in exactly one of the inbox and the archive", name, f.prefix)
		}
		if file == nil {
			file = archivedFile
		}
		if !bytes.Equal(file.Body, f.buildFileBody(name)) {
			return manifest{}, fmt.Errorf("%s does not have its original body", file.Key)
		}
	}
	content, err := f.parseManifest(state.Gets[0])
	if inboxFiles := len(state.Lists[0].Entries); err == nil && content.InboxFiles != inboxFiles {
		err = fmt.Errorf("%s counts %d files, but the inbox lists %d", f.getManifestKey(), content.InboxFiles, inboxFiles)
	}
	return content, err
}

package chaos

import (
	"crypto/sha256"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/history"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Write is a write of a transaction, with the body of a put.
type Write struct {
	history.Write
	body   []byte
	upload *quire.Upload
}

// binaryContentType keeps random bytes from being detected as text.
const binaryContentType = "application/x-binary"

// NewPut returns the put of body at key, as an object that is not text.
func NewPut(key string, body []byte) Write {
	content := history.Content{Size: int64(len(body)), Hash: history.FormatHash(sha256.Sum256(body))}
	return Write{Write: history.Write{Kind: history.WritePut, Key: key, Content: content, ContentType: binaryContentType}, body: body}
}

// NewTextPut returns the put of a text object. terms is as in history.Write.
func NewTextPut(key, body, terms string) Write {
	put := NewPut(key, []byte(body))
	put.IsText, put.ContentType, put.Terms = true, "text/plain", terms
	return put
}

func (w *Write) getMetadata() map[string]string {
	if w.Tag == "" {
		return nil
	}
	return map[string]string{tagName: w.Tag}
}

func (w *Write) addToTransaction(tx *quire.Tx) {
	var options []quire.TransferOption
	if w.IsOverwrite {
		options = append(options, quire.Overwrite())
	}
	switch {
	case w.upload != nil:
		tx.PutUpload(w.Key, w.upload, quire.WithMetadata(w.getMetadata()), quire.WithContentType(w.ContentType))
	case w.Kind == history.WritePut:
		tx.Put(w.Key, w.body, quire.WithMetadata(w.getMetadata()), quire.WithContentType(w.ContentType))
	case w.Kind == history.WriteDelete && w.IsRecursive:
		tx.DeletePrefix(w.Key)
	case w.Kind == history.WriteDelete:
		tx.Delete(w.Key)
	case w.Kind == history.WriteMove && w.IsRecursive:
		tx.MovePrefix(w.Key, w.Destination, options...)
	case w.Kind == history.WriteMove:
		tx.Move(w.Key, w.Destination, options...)
	case w.IsRecursive:
		tx.CopyPrefix(w.Key, w.Destination, options...)
	default:
		tx.Copy(w.Key, w.Destination, options...)
	}
}

func (w *Write) buildMessage() *quirev1.Write {
	transfer := &quirev1.Transfer{From: w.Key, To: w.Destination, Overwrite: w.IsOverwrite, Recursive: w.IsRecursive}
	switch w.Kind {
	case history.WritePut:
		return &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: w.Key, Body: w.body, Metadata: w.getMetadata(), ContentType: w.ContentType}}}
	case history.WriteDelete:
		return &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: w.Key, Recursive: w.IsRecursive}}}
	case history.WriteMove:
		return &quirev1.Write{Operation: &quirev1.Write_Move{Move: transfer}}
	default:
		return &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}}
	}
}

func describeWrites(writes []Write) []history.Write {
	described := make([]history.Write, len(writes))
	for index, write := range writes {
		described[index] = write.Write
	}
	return described
}

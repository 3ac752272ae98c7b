package object

import "io"

// ChunkReader streams a body with one chunk in memory.
type ChunkReader struct {
	// Chunks are those that have not been fetched.
	Chunks   []ChunkRef
	GetChunk func(ChunkRef) ([]byte, error)
	unread   []byte
}

func (r *ChunkReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.unread) == 0 {
		if len(r.Chunks) == 0 {
			return 0, io.EOF
		}
		if r.unread, err = r.GetChunk(r.Chunks[0]); err != nil {
			return 0, err
		}
		r.Chunks = r.Chunks[1:]
	}
	byteCount = copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

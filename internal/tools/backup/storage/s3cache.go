package storage

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// EnableDownloadCache makes files, if it is a result of OpenS3, keep what it reads with ReadHints.MayRepeat until its context
// ends. The cache is an unlinked file in directory with the stored bytes, which are encrypted if the backup is. It takes
// at most half of the free space, and any failure of it only repeats a download. The caller must not write cached files.
// discardCache ends the cache and frees its space. It is nil without a cache.
func EnableDownloadCache(files Storage, directory string) (discardCache func()) {
	remote, isRemote := files.(*s3Storage)
	if !isRemote {
		return nil
	}
	usage, err := vfs.Default.GetDiskUsage(directory)
	if err != nil {
		return nil
	}
	file, err := os.CreateTemp(directory, "quire-downloads-")
	if err != nil {
		return nil
	}
	cache := &downloadCache{file: file, maxBytes: int64(usage.AvailBytes / 2)}
	context.AfterFunc(remote.ctx, cache.closeFile)
	if os.Remove(file.Name()) != nil {
		return nil
	}
	remote.cache = cache
	return cache.closeFile
}

// downloadCache never evicts, since the passes of a restore read the files in the same order.
type downloadCache struct {
	// fileMutex is read-locked during each use of file, since Close frees no space before those have ended.
	fileMutex sync.RWMutex
	file      *os.File
	maxBytes  int64
	usedBytes atomic.Int64
	// files maps a name to its *cachedFile.
	files sync.Map
}

// closeFile makes every later read and write of the cache fail.
func (c *downloadCache) closeFile() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	_ = c.file.Close()
}

// cachedFile has blocks of one file. A nil one has none.
type cachedFile struct {
	cache *downloadCache
	// firstPartLock is a channel, because it is held during a download.
	firstPartLock chan struct{}

	mutex  sync.Mutex
	object s3Object
	// blocks is indexed by the offset in the file.
	blocks map[int64]cachedBlock
}

type cachedBlock struct{ cacheOffset, length int64 }

// findFile returns nil for a nil cache, and for a file at the top level, which may change.
func (c *downloadCache) findFile(name string, shouldCreate bool) *cachedFile {
	if c == nil || !strings.Contains(name, "/") {
		return nil
	}
	found, isFound := c.files.Load(name)
	if !isFound && shouldCreate && c.usedBytes.Load() < c.maxBytes {
		found, _ = c.files.LoadOrStore(name, &cachedFile{cache: c, firstPartLock: make(chan struct{}, 1), blocks: map[int64]cachedBlock{}})
	}
	file, _ := found.(*cachedFile)
	return file
}

func (f *cachedFile) lockFirstPart() (unlock func()) {
	if f == nil {
		return func() {}
	}
	f.firstPartLock <- struct{}{}
	return func() { <-f.firstPartLock }
}

func (f *cachedFile) findBlock(offset int64) (s3Object, cachedBlock) {
	if f == nil {
		return s3Object{}, cachedBlock{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.object, f.blocks[offset]
}

func (f *cachedFile) getObject() s3Object {
	object, _ := f.findBlock(0)
	return object
}

// getBlockLength returns 0 unless a block starts at offset.
func (f *cachedFile) getBlockLength(offset int64) int64 {
	_, block := f.findBlock(offset)
	return block.length
}

// readBlock returns no data unless a block has exactly the bytes of the file in [offset, end).
func (f *cachedFile) readBlock(offset, end int64) s3Block {
	object, block := f.findBlock(offset)
	if block.length == 0 || block.length != min(end, object.size)-offset {
		return s3Block{}
	}
	data := make([]byte, block.length)
	f.cache.fileMutex.RLock()
	defer f.cache.fileMutex.RUnlock()
	if _, err := f.cache.file.ReadAt(data, block.cacheOffset); err != nil {
		return s3Block{}
	}
	return s3Block{object: object, data: data}
}

func (f *cachedFile) addBlock(block s3Block, offset int64) {
	if f == nil {
		return
	}
	length := int64(len(block.data))
	cacheEnd := f.cache.usedBytes.Add(length)
	isStored := false
	if cacheEnd <= f.cache.maxBytes {
		f.cache.fileMutex.RLock()
		_, err := f.cache.file.WriteAt(block.data, cacheEnd-length)
		f.cache.fileMutex.RUnlock()
		isStored = err == nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.object = block.object; isStored {
		f.blocks[offset] = cachedBlock{cacheEnd - length, length}
	}
}

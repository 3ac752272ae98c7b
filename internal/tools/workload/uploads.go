package workload

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

const (
	uploadNamePrefix = "quire-bench-upload-"
	// maxUploadCount bounds the uploads that exist at once, per part.
	maxUploadCount = 4096
)

// upload is an object that a run puts into a folder. Folder transactions list it but never move it.
type upload struct {
	folder   int
	number   uint64
	exists   bool
	checksum uint64
}

func (u upload) getName() string { return uploadNamePrefix + strconv.FormatUint(u.number, 10) }

func parseUploadNumber(name string) (uint64, bool) {
	digits, hasPrefix := strings.CutPrefix(name, uploadNamePrefix)
	if !hasPrefix {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 63)
	return number, err == nil && strconv.FormatUint(number, 10) == digits
}

// uploadPool holds the existing uploads that no write is changing. One key never has two writes in
// flight, so its expected content does not depend on their order.
type uploadPool struct {
	mutex      sync.Mutex
	idle       []upload
	lastNumber uint64
}

func (p *uploadPool) addSurveyed(surveyed upload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, surveyed)
	p.lastNumber = max(p.lastNumber, surveyed.number)
}

// acquireUpload removes and returns an existing upload if at least minIdleCount are idle.
// Otherwise it returns a new one in folder.
func (p *uploadPool) acquireUpload(folder, minIdleCount int, random *rand.Rand) upload {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < minIdleCount {
		p.lastNumber++
		return upload{folder: folder, number: p.lastNumber}
	}
	index, last := random.IntN(len(p.idle)), len(p.idle)-1
	acquired := p.idle[index]
	p.idle[index], p.idle = p.idle[last], p.idle[:last]
	return acquired
}

func (p *uploadPool) releaseUpload(released upload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if released.exists {
		p.idle = append(p.idle, released)
	}
}

// beginUploadWrite registers a write that changes an acquired upload from before to after.
func (r *runner) beginUploadWrite(before, after upload) settleFunc {
	var change folderChange
	if before.exists {
		change.digestDelta -= r.ledger.hashFile(before.getName(), before.checksum)
	}
	if after.exists {
		change.digestDelta += r.ledger.hashFile(after.getName(), after.checksum)
	}
	r.ledger.beginWrite(before.folder)
	return func(isCommitted bool, version uint64) {
		r.ledger.finishWrite(before.folder, change, isCommitted, version)
		if isCommitted {
			r.uploads.releaseUpload(after)
		} else {
			r.uploads.releaseUpload(before)
		}
	}
}

func (r *runner) getUploadKey(u upload) string {
	return r.layout.folders[u.folder].prefix + u.getName()
}

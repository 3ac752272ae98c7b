package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DisableSpaceWaits returns fs for a caller that writes under locks which reclamation needs. Where a Guard would
// wait for space, Create and the writes to its files return ENOSPC.
func DisableSpaceWaits(fs vfs.FS) vfs.FS {
	if guard, isGuard := fs.(*Guard); isGuard {
		return nonWaitingFS{guard}
	}
	return fs
}

type nonWaitingFS struct{ *Guard }

func (fs nonWaitingFS) openForWriting(name string, open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{guard: fs.Guard, name: name, isNonWaiting: true}
	err := fs.repeatWrite(name, false, func() (err error) {
		opened.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (fs nonWaitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openForWriting(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs nonWaitingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openForWriting(name, func() (vfs.File, error) { return fs.openReadWriteOrDefer(name, category, options) })
}

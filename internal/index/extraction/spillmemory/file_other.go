//go:build unix && !linux

package spillmemory

import "errors"

func (b *Buffer) mapFile([]byte) error { return errors.ErrUnsupported }

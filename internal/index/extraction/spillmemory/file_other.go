//go:build unix && !linux && !darwin

package spillmemory

import "errors"

func (b *Buffer) mapFile([]byte) error { return errors.ErrUnsupported }

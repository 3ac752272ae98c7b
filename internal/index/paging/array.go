package paging

import "unsafe"

// Array is a Page of elements, which contain no pointers. Its zero value is empty.
type Array[E any] struct{ page *Page }

// NewArray returns an Array that owns elements. cache may be nil, as for NewPage.
func NewArray[E any](cache *Cache, elements []E) Array[E] {
	if len(elements) == 0 {
		return Array[E]{}
	}
	return Array[E]{cache.NewPage(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), len(elements)*int(unsafe.Sizeof(elements[0]))))}
}

// ViewAsElements returns the elements in data, whose offset in its Page is a multiple of their alignment.
func ViewAsElements[E any](data []byte) []E {
	return unsafe.Slice((*E)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/int(unsafe.Sizeof(*new(E))))
}

// GetCount returns the number of elements, without loading them.
func (a Array[E]) GetCount() int {
	if a.page == nil {
		return 0
	}
	return a.page.byteCount / int(unsafe.Sizeof(*new(E)))
}

// Peek is Page.Peek.
func (a Array[E]) Peek() []E {
	if a.page == nil {
		return nil
	}
	return ViewAsElements[E](a.page.Peek())
}

// Load is Page.Load.
func (a Array[E]) Load() []E {
	if a.page == nil {
		return nil
	}
	return ViewAsElements[E](a.page.Load())
}

// SetElement modifies one element, which no other goroutine reads.
func (a Array[E]) SetElement(index int, element E) {
	a.page.Modify(func(data []byte) { ViewAsElements[E](data)[index] = element })
}

//go:build !unix

package pdfium

// reserveMemory reserves nothing, so the memory grows on the Go heap.
func reserveMemory(int) ([]byte, error) { return nil, nil }

func releaseMemory([]byte) {}

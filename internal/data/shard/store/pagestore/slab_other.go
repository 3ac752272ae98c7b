//go:build !linux

package pagestore

func allocateSlab(length int) []byte { return make([]byte, length) }

func freeSlab([]byte) {}

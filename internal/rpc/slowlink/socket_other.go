//go:build !linux && !darwin

package slowlink

func setUnsentLimit(uintptr) {}

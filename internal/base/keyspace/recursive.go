package keyspace

import "github.com/palisade-docs/quire/internal/base/errcode"

// RecursiveScope states which prefixes a recursive write accepts besides folders.
type RecursiveScope struct{ AllowsPartialName, AllowsWholeStore bool }

// ValidateOperands checks the keys or prefixes of a write. destination is empty unless isTransfer.
func (s RecursiveScope) ValidateOperands(source, destination string, isRecursive, isTransfer bool) error {
	if !isRecursive {
		if err := ValidateKey(source); err != nil || !isTransfer {
			return err
		}
		return ValidateKey(destination)
	}
	if source == "" && !s.AllowsWholeStore {
		return errcode.New(errcode.InvalidArgument,
			"the prefix of a recursive write is empty, which matches every object; name a folder, or set allow_whole_store (AllowWholeStore in Go)")
	}
	for _, prefix := range [...]string{source, destination} {
		if err := ValidatePrefix(prefix); err != nil {
			return err
		}
		if GetFolder(prefix) != prefix && !s.AllowsPartialName {
			return errcode.New(errcode.InvalidArgument,
				`prefix %q of a recursive write does not end with "/", so it also matches longer names; add the "/", or set allow_partial_name (AllowPartialName in Go)`, prefix)
		}
	}
	return nil
}

package keyspace

import "github.com/palisade-docs/quire/internal/base/errcode"

// RecursiveScope states which prefixes a recursive write or a purge accepts besides folders.
type RecursiveScope struct{ AllowsPartialName, AllowsWholeStore bool }

// ValidateOperands checks the keys or prefixes of a write. destination is empty unless isTransfer.
func (s RecursiveScope) ValidateOperands(source, destination string, isRecursive, isTransfer bool) error {
	if !isRecursive {
		if err := ValidateKey(source); err != nil || !isTransfer {
			return err
		}
		return ValidateKey(destination)
	}
	if err := s.ValidatePrefix("prefix of a recursive write", source); err != nil || !isTransfer {
		return err
	}
	return s.ValidatePrefix("destination of a recursive write", destination)
}

// ValidatePrefix checks a prefix under which a call deletes or overwrites. parameter names it in the error.
func (s RecursiveScope) ValidatePrefix(parameter, prefix string) error {
	if prefix == "" && !s.AllowsWholeStore {
		return errcode.New(errcode.InvalidArgument,
			"the %s is empty, which matches every object; name a folder, or set allow_whole_store (AllowWholeStore in Go)", parameter)
	}
	if err := ValidatePrefix(prefix); err != nil {
		return err
	}
	if GetFolder(prefix) != prefix && !s.AllowsPartialName {
		return errcode.New(errcode.InvalidArgument,
			`the %s, %q, does not end with "/", so it also matches longer names; add the "/", or set allow_partial_name (AllowPartialName in Go)`, parameter, prefix)
	}
	return nil
}

package api

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// LargeRevertSteps replaces a revert in place that exceeds one transaction.
const LargeRevertSteps = "1. revert in batches into an empty prefix outside the directory; 2. delete the directory in batches; " +
	"3. move the copy to it in batches. Repeat each step until it succeeds, and never after the next has begun"

// ValidateBatchedRevert refuses a batched revert that can replace or delete an object, or whose copy the second of LargeRevertSteps would delete.
func ValidateBatchedRevert(source, destination string, isOverwrite bool) error {
	if !strings.HasPrefix(destination, source) && !isOverwrite {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "a batched revert of %q needs a destination outside it and no overwrite, because an interruption "+
		"or the delete of the directory could leave objects with neither their old nor their new body. Revert in one transaction, or: %s", source, LargeRevertSteps)
}

package gateway

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
)

// setTextFlags classifies a new body by its bytes alone, so that the flags stay true when a copy replaces the content type.
func setTextFlags(descriptor *object.Descriptor, detectedType string) {
	descriptor.IsText, descriptor.IsDocument = strings.HasPrefix(detectedType, "text/"), contenttype.IsDocumentType(detectedType)
	descriptor.IsBinary = !descriptor.IsText && !descriptor.IsDocument
}

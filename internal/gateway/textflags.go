package gateway

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
)

// setTextFlags selects a new body for the text index. Its bytes decide, since tools declare different
// types for one file.
func setTextFlags(descriptor *object.Descriptor, declaredType, detectedType string) {
	descriptor.IsText, descriptor.IsDocument = strings.HasPrefix(detectedType, "text/"), contenttype.IsDocumentType(detectedType)
	applyDeclaredType(descriptor, declaredType)
}

// applyDeclaredType lets a text type select any body, and contenttype.Opaque exclude it.
func applyDeclaredType(descriptor *object.Descriptor, declaredType string) {
	if declaredType == contenttype.Opaque {
		descriptor.IsText, descriptor.IsDocument = false, false
	} else if declaredType != "" && !descriptor.IsText {
		descriptor.IsText = contenttype.IsTextType(declaredType)
	}
}

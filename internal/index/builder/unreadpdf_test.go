package builder

import (
	"testing"

	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

func TestOnlyAPDFFileWithoutADocumentNeedsAScan(t *testing.T) {
	for _, test := range []struct {
		contentType string
		document    uint32
		expected    bool
	}{{"application/pdf; version=1.4", 0, true}, {"application/pdf", 1, false}, {"image/png", 0, false}, {"application/x-binary", 0, false}} {
		loader := bindings.NewLoader(nil, 1)
		loader.Add(bindings.Binding{Key: "a", Version: 1, Document: test.document, Attributes: attributes.EncodeContentType(test.contentType)})
		loader.Add(bindings.Binding{Key: "b", Version: 1})
		if actual := hasUnreadPDF(loader.Finish()); actual != test.expected {
			t.Errorf("%+v: hasUnreadPDF returned %t", test, actual)
		}
	}
}

package gateway

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func TestSealOfARetiredKeyIsIgnored(t *testing.T) {
	sealer := &descriptorSealer{getSecrets: func() auth.Secrets { return auth.DeriveSecrets("cluster") }}
	writes := []write{{key: "a", sealedSource: make([]byte, 2*sealBytes)}}
	if _, err := sealer.openSources(1, writes, nil, false); !errcode.Has(err, errcode.InvalidArgument) {
		t.Errorf("without a retired key, the error is %v, expected invalid_argument", err)
	}
	if isSealed, err := sealer.openSources(1, writes, nil, true); isSealed || err != nil || writes[0].source != nil {
		t.Errorf("got %t, source %q and error %v, expected a write whose source is read", isSealed, writes[0].source, err)
	}
}

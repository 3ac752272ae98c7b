package membership

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

func TestOpenMakesEarlierReleasesRefuseTheDirectory(t *testing.T) {
	fs, logger := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	payload, err := (&membershippb.Identity{NodeId: 7}).MarshalVT()
	err = errors.Join(err, durable.MakeDirectory(fs, "/data"))
	for _, name := range identityFileNames {
		err = errors.Join(err, durable.WriteFile(fs, "/data/"+name, oldestDirectoryFormatVersion, payload))
	}
	config := Config{FS: fs, Directory: "/data", Server: transport.NewServer(logger), Logger: logger}
	member, openErr := Open(config)
	if err := errors.Join(err, openErr); err != nil || member.getIdentity().NodeId != 7 {
		t.Fatalf("Open returned error %v, expected node 7", err)
	}
	for _, name := range identityFileNames {
		if _, err := durable.ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/data/"+name, oldestDirectoryFormatVersion); !errors.Is(err, durable.ErrNewerFormat) {
			t.Errorf("an earlier release reads %s with error %v, expected ErrNewerFormat", name, err)
		}
	}

	if err := durable.WriteFile(fs, "/data/"+identityFileNames[0], directoryFormatVersion+1, payload); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(config); !errors.Is(err, durable.ErrNewerFormat) {
		t.Errorf("Open of a later release's directory returned error %v, expected ErrNewerFormat", err)
	}
}

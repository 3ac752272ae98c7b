package cli

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestServerReadsTheClusterKeyVariable(t *testing.T) {
	t.Parallel()
	// The occupied port makes the server exit after it has built its configuration.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for keyFile, isReadExpected := range map[string]bool{"": false, "absent.key": true} {
		command := exec.CommandContext(t.Context(), testBinary, "server", "--data-dir", t.TempDir(), "--listen", listener.Addr().String())
		command.Env = append(os.Environ(), "QUIRE_CLUSTER_KEY="+keyFile)
		output, err := command.CombinedOutput()
		if err == nil {
			t.Fatalf("server exited with 0 on the occupied address %s", listener.Addr())
		}
		if isRead := strings.Contains(string(output), "absent.key"); isRead != isReadExpected {
			t.Errorf("QUIRE_CLUSTER_KEY=%q: isRead = %t, expected %t; output:\n%s", keyFile, isRead, isReadExpected, output)
		}
	}
}

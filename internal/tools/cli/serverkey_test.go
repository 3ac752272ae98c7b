package cli

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestServerWarnsAboutIgnoredClusterKeyVariable(t *testing.T) {
	t.Parallel()
	// The occupied port makes the server exit after it has built its configuration.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for keyFile, isWarningExpected := range map[string]bool{"": false, "cluster.key": true} {
		command := exec.CommandContext(t.Context(), testBinary, "server", "--data-dir", t.TempDir(), "--listen", listener.Addr().String())
		command.Env = append(os.Environ(), "QUIRE_CLUSTER_KEY="+keyFile)
		output, err := command.CombinedOutput()
		if err == nil {
			t.Fatalf("server exited with 0 on the occupied address %s", listener.Addr())
		}
		if hasWarning := strings.Contains(string(output), "QUIRE_CLUSTER_KEY applies only to clients"); hasWarning != isWarningExpected {
			t.Errorf("QUIRE_CLUSTER_KEY=%q: hasWarning = %t, expected %t; output:\n%s", keyFile, hasWarning, isWarningExpected, output)
		}
	}
}

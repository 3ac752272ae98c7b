package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestUsageErrorsExitWithCode2(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for commandLine, expectedMessage := range map[string]string{
		"upload":                           `unknown command "upload"`,
		"cluster":                          "missing subcommand",
		"cluster restart":                  `unknown command "restart"`,
		"put key":                          "missing FILE",
		"stat a b":                         `unexpected argument "b"`,
		"ls --colour":                      "unknown flag: --colour",
		"get key --at 0":                   "positive integer",
		"get key --offset -1":              "must not be negative",
		"ls --timeout 0s":                  "--timeout",
		"ls --timeout 5":                   "missing unit",
		"ls --endpoint localhost":          "not HOST:PORT",
		"put key - --metadata author":      "NAME=VALUE",
		"put key - --sha256 abcd":          "64 hexadecimal digits",
		"mv inbox/a.txt archive/":          `"archive/a.txt"`,
		"outcome request-1 --resolve":      "needs --snapshot",
		"outcome request-1 --snapshot 3":   "only with --resolve",
		"cluster init --read-window 0s":    "--read-window",
		"cluster init --fault-tolerance=x": "--fault-tolerance",
	} {
		t.Run(commandLine, func(t *testing.T) {
			args := strings.Fields(commandLine)
			result := runCommand(t, args...).requireExitCode(2)
			requireEqual(t, "stdout", result.stdout, "")
			requireContains(t, result.stderr, expectedMessage, "--help")
			runCommand(t, append(args, "--json")...).requireError(2, "usage", expectedMessage)
		})
	}
	for expectedMessage, args := range map[string][]string{
		"missing --data-dir": {"server"},
		"--role":             {"server", "--data-dir", directory, "--role", "leader"},
		"--log-format":       {"server", "--data-dir", directory, "--log-format", "xml"},
		"--join":             {"server", "--data-dir", directory, "--join", "node2"},
		"outside 1 to 200":   {"dev", "--dir", directory, "--nodes", "201"},
		"do not fit":         {"dev", "--dir", directory, "--port", "65535"},
		"add --all":          {"rm", "--recursive", ""},
	} {
		requireContains(t, runCommand(t, args...).requireExitCode(2).stderr, expectedMessage)
	}
}

func TestClientFlagsMayPrecedeTheCommand(t *testing.T) {
	t.Parallel()
	output := runCommand(t, "--json", "--timeout", "30s", "cluster", "status").requireExitCode(0).decodeJSON()
	requireEqual(t, "node count", len(output.Nodes), 3)
}

func TestEndpointThatIsNotANodeIsRefused(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	endpoint := server.Listener.Addr().String()
	connection := []string{"--endpoint", endpoint, "--timeout", "200ms", "--json"}
	runCommand(t, append(connection, "ls")...).requireError(4, "unavailable", endpoint)
	runCommand(t, append(connection, "rm", "key")...).requireError(4, "unavailable", endpoint)
	runCommand(t, append(connection, "get", "key", "--offset", "-1")...).requireError(2, "usage")
}

package clientflags

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

type environment map[string]string

func buildConfig(t *testing.T, variables environment, args ...string) (quire.Config, error) {
	t.Helper()
	for _, name := range []string{"QUIRE_ENDPOINT", "QUIRE_TOKEN", "QUIRE_CA_FILE", "QUIRE_CLUSTER_KEY"} {
		t.Setenv(name, variables[name])
	}
	set := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags := Register(set)
	if err := set.Parse(args); err != nil {
		t.Fatal(err)
	}
	return flags.BuildConfig()
}

func writeFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func generateKey(t *testing.T) *auth.ClusterKey {
	t.Helper()
	key, err := auth.GenerateClusterKey()
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestEndpointPrecedence(t *testing.T) {
	for _, testCase := range []struct {
		variable       string
		args, expected []string
	}{
		{"", nil, []string{"127.0.0.1:7400"}},
		{"a:1, b:2,a:1,", nil, []string{"a:1", "b:2"}},
		{"a:1", []string{"--endpoint", "[::1]:2,c:3", "--endpoint", "d:4"}, []string{"[::1]:2", "c:3", "d:4"}},
	} {
		config, err := buildConfig(t, environment{"QUIRE_ENDPOINT": testCase.variable}, testCase.args...)
		if err != nil || !slices.Equal(config.Endpoints, testCase.expected) {
			t.Errorf("%+v: endpoints %q, error %v", testCase, config.Endpoints, err)
		}
	}
}

func TestInvalidValuesNameTheirFlag(t *testing.T) {
	for _, argument := range []string{
		"--endpoint=", "--endpoint=host", "--endpoint=:7400", "--endpoint=host:0", "--endpoint=host:65536",
		"--endpoint=http://host:7400", "--timeout=-1s",
	} {
		flagName, _, _ := strings.Cut(argument, "=")
		if _, err := buildConfig(t, nil, argument); !errors.Is(err, ErrInvalidValue) || !strings.Contains(err.Error(), flagName) {
			t.Errorf("%s: error %v; expected ErrInvalidValue that names %s", argument, err, flagName)
		}
	}
}

func TestCredentialPrecedence(t *testing.T) {
	key, otherKey := generateKey(t), generateKey(t)
	keyFile, otherCAFile := writeFile(t, key.Marshal()), writeFile(t, otherKey.GetCertificatePEM())
	tokenFile := writeFile(t, []byte("from-file\r\n"))
	specificVariables := environment{"QUIRE_TOKEN": "from-variable", "QUIRE_CA_FILE": otherCAFile}
	for name, testCase := range map[string]struct {
		variables     environment
		args          []string
		expectedToken string
		expectedCA    *auth.ClusterKey
	}{
		"key variable":                {environment{"QUIRE_CLUSTER_KEY": keyFile}, nil, key.GetRootToken(), key},
		"specific variables":          {specificVariables, nil, "from-variable", otherKey},
		"token variable over key":     {environment{"QUIRE_CLUSTER_KEY": keyFile, "QUIRE_TOKEN": "limited"}, nil, "limited", key},
		"key flag over variables":     {specificVariables, []string{"--cluster-key", keyFile}, key.GetRootToken(), key},
		"specific flags over the key": {nil, []string{"--cluster-key", keyFile, "--token-file", tokenFile, "--ca-file", otherCAFile}, "from-file", otherKey},
	} {
		config, err := buildConfig(t, testCase.variables, testCase.args...)
		if err != nil || config.Token != testCase.expectedToken || !bytes.Equal(config.CACertificate, testCase.expectedCA.GetCertificatePEM()) {
			t.Errorf("%s: token %q, error %v, or the wrong CA certificate", name, config.Token, err)
		}
	}
}

func TestBadCredentialFilesAreNamed(t *testing.T) {
	for _, path := range []string{writeFile(t, []byte("not a credential")), writeFile(t, nil), filepath.Join(t.TempDir(), "absent")} {
		for _, flagName := range []string{"--cluster-key", "--ca-file", "--token-file"} {
			if _, err := buildConfig(t, nil, flagName, path); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("%s %s: error %v; expected one that names the file", flagName, path, err)
			}
		}
	}
}

package clientflags

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// DefaultEndpoint is the address of the first node of `quire dev`.
const DefaultEndpoint = "127.0.0.1:7400"

// ErrInvalidValue is wrapped by errors about the value of a flag, as opposed to a file it names.
var ErrInvalidValue = errors.New("invalid value")

// Flags holds the values of the connection flags.
type Flags struct {
	endpoints      []string
	timeout        time.Duration
	tokenFile      string
	caFile         string
	clusterKeyFile string
	endpointFlag   *pflag.Flag
}

// Register adds the connection flags to flags.
func Register(flags *pflag.FlagSet) *Flags {
	f := &Flags{}
	flags.StringSliceVar(&f.endpoints, "endpoint", nil, "nodes to contact, `HOST:PORT[,...]` (default $QUIRE_ENDPOINT, or "+DefaultEndpoint+")")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "fail after this `DURATION` without progress")
	flags.StringVar(&f.tokenFile, "token-file", "", "`FILE` with the access token (default: the token in $QUIRE_TOKEN)")
	flags.StringVar(&f.caFile, "ca-file", "", "`FILE` with the cluster's CA certificate; enables TLS (default $QUIRE_CA_FILE)")
	flags.StringVar(&f.clusterKeyFile, "cluster-key", "", "cluster key `FILE`, which supplies both the CA certificate and the root token (default $QUIRE_CLUSTER_KEY)")
	f.endpointFlag = flags.Lookup("endpoint")
	return f
}

// BuildConfig returns the client configuration for the parsed flags and the environment.
// An explicit token or CA certificate takes precedence over the one from the cluster key.
func (f *Flags) BuildConfig() (quire.Config, error) {
	if f.timeout <= 0 {
		return quire.Config{}, fmt.Errorf("%w for --timeout: %s is not positive", ErrInvalidValue, f.timeout)
	}
	endpoints, err := f.resolveEndpoints()
	if err != nil {
		return quire.Config{}, err
	}
	config := quire.Config{Endpoints: endpoints, Timeout: f.timeout}
	if err := f.loadCredentials(&config); err != nil {
		return quire.Config{}, err
	}
	return config, nil
}

func (f *Flags) resolveEndpoints() ([]string, error) {
	if f.endpointFlag.Changed {
		return ParseEndpoints("--endpoint", f.endpoints)
	}
	return ParseEndpoints("QUIRE_ENDPOINT", strings.Split(cmp.Or(os.Getenv("QUIRE_ENDPOINT"), DefaultEndpoint), ","))
}

// ParseEndpoints trims, validates and deduplicates HOST:PORT values. Errors name source, the flag
// or variable that the values came from.
func ParseEndpoints(source string, values []string) ([]string, error) {
	var endpoints []string
	for _, value := range values {
		endpoint := strings.TrimSpace(value)
		if endpoint == "" || slices.Contains(endpoints, endpoint) {
			continue
		}
		host, port, splitErr := net.SplitHostPort(endpoint)
		portNumber, portErr := strconv.ParseUint(port, 10, 16)
		if splitErr != nil || portErr != nil || host == "" || portNumber == 0 {
			return nil, fmt.Errorf("%w for %s: %q is not HOST:PORT, such as %s", ErrInvalidValue, source, endpoint, DefaultEndpoint)
		}
		endpoints = append(endpoints, endpoint)
	}
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("%w for %s: expected at least one HOST:PORT", ErrInvalidValue, source)
	}
	return endpoints, nil
}

// loadCredentials applies the sources in ascending order of precedence.
func (f *Flags) loadCredentials(config *quire.Config) error {
	environmentToken := strings.TrimSpace(os.Getenv("QUIRE_TOKEN"))
	clusterKeyFile, caFile := f.clusterKeyFile, f.caFile
	if clusterKeyFile == "" {
		clusterKeyFile = os.Getenv("QUIRE_CLUSTER_KEY")
		caFile = cmp.Or(caFile, os.Getenv("QUIRE_CA_FILE"))
	} else {
		environmentToken = ""
	}
	if clusterKeyFile != "" {
		keys, err := ReadClusterKeys(clusterKeyFile)
		if err != nil {
			return err
		}
		config.CACertificate, config.Token = keys.GetRootCredentials()
	}
	if caFile != "" {
		certificate, err := os.ReadFile(caFile)
		if err != nil {
			return fmt.Errorf("read CA certificate: %w", err)
		}
		if _, err := auth.NewClientTLS(certificate); err != nil {
			return fmt.Errorf("CA certificate file %s: %w", caFile, err)
		}
		config.CACertificate = certificate
	}
	config.Token = cmp.Or(environmentToken, config.Token)
	if f.tokenFile != "" {
		content, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return fmt.Errorf("read token: %w", err)
		}
		words := strings.Fields(string(content))
		if len(words) != 1 {
			return fmt.Errorf("token file %s must contain one token and nothing else; found %d words", f.tokenFile, len(words))
		}
		config.Token = words[0]
	}
	return nil
}

// ReadClusterKeys reads a file that `quire cluster keygen` wrote, or a concatenation of such files.
func ReadClusterKeys(path string) (auth.ClusterKeys, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster key: %w", err)
	}
	keys, err := auth.ParseClusterKeys(content)
	if err != nil {
		return nil, fmt.Errorf("cluster key file %s: %w", path, err)
	}
	return keys, nil
}

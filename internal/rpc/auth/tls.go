package auth

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
)

// nodeServerName is in every node certificate. Peers and the Go client verify it instead of the
// dialed host, so a node is reachable at any address. The authority identifies the cluster.
const nodeServerName = "node.quire.internal"

// peerProtocol is offered in ALPN only by peers, and is never selected.
const peerProtocol = "quire-peer"

// tlsConfigs trust every accepted key. The servers verify a client certificate if there is one.
type tlsConfigs struct{ publicServer, peerServer, peerClient *tls.Config }

func (s *keyringState) buildTLSConfigs() tlsConfigs {
	authorities, publicIndex, peerIndex := x509.NewCertPool(), 0, 0
	for index, key := range s.keys {
		// Clients may lack the active key's certificate until the previous one is retired.
		if authorities.AddCert(key.certificate); s.policy.getFingerprint(key) == s.policy.Previous {
			publicIndex = index
		}
	}
	if s.policy.ClusterID == "" {
		// The cluster that this node joins may have retired the earlier keys of the file.
		peerIndex = len(s.keys) - 1
	}
	newServerConfig := func(index int) *tls.Config {
		config := newBaseConfig()
		config.Certificates, config.NextProtos = []tls.Certificate{s.credentials[index].certificate}, []string{"h2", "http/1.1"}
		config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, authorities
		return config
	}
	configs := tlsConfigs{newServerConfig(publicIndex), newServerConfig(peerIndex), newClientConfig(authorities)}
	configs.peerClient.Certificates, configs.peerClient.NextProtos = configs.peerServer.Certificates, []string{"http/1.1", peerProtocol}
	return configs
}

// NewServerTLS returns a configuration for accepting connections, which follows the changes of r.
func (r *Keyring) NewServerTLS() *tls.Config {
	config := newBaseConfig()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, peerProtocol) {
			return r.state.Load().tls.peerServer, nil
		}
		return r.state.Load().tls.publicServer, nil
	}
	return config
}

// GetPeerTLS returns the current configuration for one dial of a peer. Outside a rotation, it presents the certificate of
// the key that the peer has presented: on an old image, the map may name a key that the cluster has since retired.
func (r *Keyring) GetPeerTLS() *tls.Config {
	state := r.state.Load()
	if len(state.keys) == 1 || state.policy.Previous != 0 {
		return state.tls.peerClient
	}
	config, index := state.tls.peerClient.Clone(), 0
	config.VerifyConnection = func(connection tls.ConnectionState) error {
		index = max(0, state.findAuthority(&connection))
		return nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &state.credentials[index].certificate, nil
	}
	return config
}

// findAuthority returns the index of the key that has issued the other side's certificate, or -1.
func (s *keyringState) findAuthority(connection *tls.ConnectionState) int {
	if connection == nil || len(connection.VerifiedChains) == 0 {
		return -1
	}
	chain := connection.VerifiedChains[0]
	return slices.IndexFunc(s.keys, func(key *ClusterKey) bool { return key.certificate.Equal(chain[len(chain)-1]) })
}

func (k *ClusterKey) issueNodeCertificate(hosts []string) (tls.Certificate, error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := newCertificateTemplate("Quire node")
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	template.DNSNames = []string{nodeServerName}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, k.certificate, &privateKey.PublicKey, k.privateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue a node certificate for hosts %q: %w", hosts, err)
	}
	leaf, err := x509.ParseCertificate(certificateDER)
	return tls.Certificate{Certificate: [][]byte{certificateDER}, PrivateKey: privateKey, Leaf: leaf}, err
}

// NewClientTLS returns a configuration that accepts only nodes of the cluster whose certificate is
// certificatePEM.
func NewClientTLS(certificatePEM []byte) (*tls.Config, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(certificatePEM) {
		return nil, errors.New("the CA certificate contains no valid PEM block of type CERTIFICATE")
	}
	return newClientConfig(authorities), nil
}

func newClientConfig(authorities *x509.CertPool) *tls.Config {
	config := newBaseConfig()
	config.RootCAs, config.ServerName = authorities, nodeServerName
	return config
}

// newBaseConfig uses full-size records from the start, because each record costs a system call.
func newBaseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}
}

// AuthenticatePeer returns a context that ends with the key of the caller's node certificate, or nil if the caller
// has presented none of an accepted key. connection is nil for plaintext.
func (r *Keyring) AuthenticatePeer(connection *tls.ConnectionState) context.Context {
	state := r.state.Load()
	if index := state.findAuthority(connection); index >= 0 {
		return state.credentials[index].validity
	}
	return nil
}

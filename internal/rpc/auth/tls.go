package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
)

// nodeServerName is in every node certificate. Peers and the Go client verify it instead of the
// dialed host, so a node is reachable at any address. The authority identifies the cluster.
const nodeServerName = "node.quire.internal"

// NewNodeTLS issues a node certificate and returns the configurations for accepting connections
// and for dialing peers. hosts lists the names and IP addresses, without ports, at which generic
// clients such as curl reach the node. The server verifies a client certificate if there is one.
func (k *ClusterKey) NewNodeTLS(hosts []string) (server, peerClient *tls.Config, err error) {
	certificate, err := k.issueNodeCertificate(hosts)
	if err != nil {
		return nil, nil, fmt.Errorf("issue a node certificate for hosts %q: %w", hosts, err)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(k.certificate)

	server = newBaseConfig()
	server.Certificates = []tls.Certificate{certificate}
	server.ClientAuth, server.ClientCAs = tls.VerifyClientCertIfGiven, authorities
	server.NextProtos = []string{"h2", "http/1.1"}

	peerClient = newClientConfig(authorities)
	peerClient.Certificates = []tls.Certificate{certificate}
	return server, peerClient, nil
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
		return tls.Certificate{}, err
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

// IsPeer reports whether the client of a server configured by NewNodeTLS presented a verified node
// certificate. state is nil for a plaintext connection.
func IsPeer(state *tls.ConnectionState) bool {
	return state != nil && len(state.VerifiedChains) > 0
}

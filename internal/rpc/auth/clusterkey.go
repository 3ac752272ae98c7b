package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"

	// derivationSalt carries the version of the derivation. Changing it changes every secret.
	derivationSalt = "quire cluster key v1"
	secretBytes    = 32
)

// ClusterKey is an ECDSA P-256 certificate authority with its private key. It is immutable.
type ClusterKey struct {
	certificate   *x509.Certificate
	privateKey    *ecdsa.PrivateKey
	privateKeyDER []byte
	// derivationKey is the HKDF pseudorandom key extracted from privateKey.
	derivationKey []byte
	rootToken     string
}

// GenerateClusterKey returns a new random key.
func GenerateClusterKey() (*ClusterKey, error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate the cluster key: %w", err)
	}
	template := newCertificateTemplate("Quire cluster CA")
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, &privateKey.PublicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the cluster certificate: %w", err)
	}
	privateKeyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, fmt.Errorf("encode the cluster key: %w", err)
	}
	return newClusterKey(certificateDER, privateKeyDER)
}

// newCertificateTemplate uses the expiry that RFC 5280 reserves for "no expiration date".
func newCertificateTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func newClusterKey(certificateDER, privateKeyDER []byte) (*ClusterKey, error) {
	certificate, err := x509.ParseCertificate(certificateDER)
	if err != nil {
		return nil, fmt.Errorf("parse the certificate of the cluster key: %w", err)
	}
	if err := certificate.CheckSignatureFrom(certificate); err != nil {
		return nil, fmt.Errorf("the certificate of the cluster key is not a self-signed certificate authority: %w", err)
	}
	parsedKey, err := x509.ParsePKCS8PrivateKey(privateKeyDER)
	if err != nil {
		return nil, fmt.Errorf("parse the private key of the cluster key: %w", err)
	}
	privateKey, ok := parsedKey.(*ecdsa.PrivateKey)
	if !ok || privateKey.Curve != elliptic.P256() {
		return nil, errors.New("the private key of the cluster key is not ECDSA P-256")
	}
	if !privateKey.PublicKey.Equal(certificate.PublicKey) {
		return nil, errors.New("the private key of the cluster key does not match its certificate")
	}
	scalar, err := privateKey.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode the cluster key: %w", err)
	}
	key := &ClusterKey{certificate: certificate, privateKey: privateKey, privateKeyDER: privateKeyDER}
	if key.derivationKey, err = hkdf.Extract(sha256.New, scalar, []byte(derivationSalt)); err != nil {
		return nil, fmt.Errorf("derive secrets from the cluster key: %w", err)
	}
	key.rootToken = hex.EncodeToString(key.expandSecret("root token"))
	return key, nil
}

// Marshal returns the certificate and the private key as PEM. The result is secret.
func (k *ClusterKey) Marshal() []byte {
	return append(k.GetCertificatePEM(), pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: k.privateKeyDER})...)
}

// GetCertificatePEM returns the public certificate that clients pass to NewClientTLS.
func (k *ClusterKey) GetCertificatePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: k.certificate.Raw})
}

// GetRootToken returns the token of Root, which is sent as "Authorization: Bearer <token>".
func (k *ClusterKey) GetRootToken() string { return k.rootToken }

// DeriveSecret returns 32 bytes that depend only on the key and purpose.
func (k *ClusterKey) DeriveSecret(purpose string) []byte { return k.expandSecret("secret " + purpose) }

func (k *ClusterKey) expandSecret(label string) []byte {
	secret, err := hkdf.Expand(sha256.New, k.derivationKey, label, secretBytes)
	if err != nil {
		panic(err) // Expand rejects only key and output lengths, which are constant
	}
	return secret
}

package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	holderLifetime    = 5 * year
	// backdating keeps a certificate valid on a machine whose wall clock is far behind.
	backdating = year
)

// KeyPair is a certificate and its private key in PEM.
type KeyPair struct {
	Certificate []byte
	PrivateKey  []byte
}

// Authority is a cluster's certificate authority. Its common name is the cluster ID.
type Authority struct {
	KeyPair
	parsed tls.Certificate
}

// NewClusterID returns a random cluster ID.
func NewClusterID() string { return fmt.Sprintf("%016x", cluster.NewRandomID[uint64]()) }

// NewAuthority generates a certificate authority for a cluster.
func NewAuthority(clusterID string) (*Authority, error) {
	pair, err := generateKeyPair(&x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"haystore"}, CommonName: clusterID},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority loads an authority that NewAuthority generated.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{KeyPair: pair, parsed: parsed}, nil
}

// GetClusterID returns the ID of the authority's cluster.
func (a *Authority) GetClusterID() string { return a.parsed.Leaf.Subject.CommonName }

// IssueKeyPair generates a certificate for the processes of one role in one site.
func (a *Authority) IssueKeyPair(site cluster.Site, role cluster.Role) (KeyPair, error) {
	return a.IssueForGeneration(site, 0, role)
}

// IssueForGeneration is IssueKeyPair for any generation of site.
func (a *Authority) IssueForGeneration(site cluster.Site, generation cluster.SiteGeneration, role cluster.Role) (KeyPair, error) {
	names := []string{Identity{Cluster: a.GetClusterID(), Site: site, Role: role}.String()}
	if generation > 0 {
		names = append(names, fmt.Sprint(generation, generationSuffix))
	}
	return generateKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: names[0]},
		DNSNames:    names,
		NotAfter:    time.Now().Add(holderLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &a.parsed)
}

// generateKeyPair signs template with issuer, or with the new key if issuer is nil.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate private key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate: %w", err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode private key: %w", err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		PrivateKey:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}

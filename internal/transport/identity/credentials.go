package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// Credentials are a process's certificate and the authorities that it trusts. They can be replaced while the
// process runs; established connections are not affected.
type Credentials struct {
	Identity Identity
	current  atomic.Pointer[tls.Config]
	peer     atomic.Pointer[peerGeneration]
}

// NewCredentials parses a key pair and the PEM certificates of one or more authorities.
func NewCredentials(authorities []byte, pair KeyPair) (*Credentials, error) {
	config, holder, err := buildTLSConfig(authorities, pair)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{Identity: holder}
	credentials.current.Store(config)
	credentials.peer.Store(newPeerGeneration(0, holder.Generation > 0))
	return credentials, nil
}

// Replace installs a new certificate for the same identity, and a new set of authorities.
func (c *Credentials) Replace(authorities []byte, pair KeyPair) error {
	config, holder, err := buildTLSConfig(authorities, pair)
	if err != nil {
		return err
	}
	if holder != c.Identity {
		return fmt.Errorf("new certificate is for %s in generation %d, expected %s in generation %d", holder, holder.Generation, c.Identity, c.Identity.Generation)
	}
	c.current.Store(config)
	return nil
}

// NewTLSConfig returns a configuration, for a client or a server, that requires a certificate of the peer.
func (c *Credentials) NewTLSConfig() *tls.Config { return c.current.Load().Clone() }

// GetExpiry returns when the certificate in use expires.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().Certificates[0].Leaf.NotAfter }

func buildTLSConfig(authorities []byte, pair KeyPair) (*tls.Config, Identity, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authorities) {
		return nil, Identity{}, errors.New("certificate authority file contains no PEM certificate")
	}
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	if err != nil {
		return nil, Identity{}, fmt.Errorf("parse certificate and private key: %w", err)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: pool}); err != nil {
		return nil, Identity{}, fmt.Errorf("verify own certificate: %w", err)
	}
	holder, err := ParseIdentity(certificate.Leaf)
	if err != nil {
		return nil, Identity{}, err
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{certificate},
		RootCAs:                     pool,
		ClientCAs:                   pool,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, holder, nil
}

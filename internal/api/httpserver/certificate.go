package httpserver

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/latency/admission"
)

const (
	// reloadInterval is the least time between two readings of the certificate files.
	reloadInterval       = time.Second
	signatureSampleCount = 5
	// maxSignatureTime exceeds that of RSA-4096.
	maxSignatureTime = 20 * time.Millisecond
)

// certificateLoader follows a certificate's files.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex         sync.Mutex
	certificate   *tls.Certificate
	signatureCost admission.Cost
	loadedAt      time.Time
	isReloading   bool
}

// NewTLSConfig returns a configuration whose handshakes use the current contents of the PEM files. While they
// are unreadable, do not match or are outside their validity period, the previous certificate stays in use.
func NewTLSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger, loadedAt: time.Now()}
	if err := loader.loadFiles(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, GetCertificate: loader.getCertificate}, nil
}

func (l *certificateLoader) loadFiles() error {
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", l.certificateFile, l.keyFile, err)
	}
	l.mutex.Lock()
	previous, signatureCost := l.certificate, l.signatureCost
	l.mutex.Unlock()
	if previous == nil || !previous.Leaf.Equal(certificate.Leaf) {
		signatureCost = admission.ConvertCPUTime(measureSignature(certificate.PrivateKey.(crypto.Signer)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if leaf := certificate.Leaf; l.certificate != nil && isCurrent(l.certificate.Leaf) && !isCurrent(leaf) {
		return fmt.Errorf("certificate %s is valid only from %s to %s", l.certificateFile, leaf.NotBefore, leaf.NotAfter)
	}
	l.certificate, l.signatureCost = &certificate, signatureCost
	return nil
}

// measureSignature returns the least time of a few signatures, since the others include waits for the CPU.
func measureSignature(key crypto.Signer) time.Duration {
	hash, digest := crypto.SHA256, make([]byte, sha256.Size)
	if _, isEd25519 := key.(ed25519.PrivateKey); isEd25519 {
		hash = 0
	}
	least := maxSignatureTime
	for range signatureSampleCount {
		start := time.Now()
		_, _ = key.Sign(rand.Reader, digest, hash) // a handshake would report the error
		least = min(least, time.Since(start))
	}
	return least
}

func isCurrent(leaf *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

// getCertificate waits for the turn of the signature. TLS does not call it for a resumed session, which needs none.
func (l *certificateLoader) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	if !l.isReloading && time.Since(l.loadedAt) >= reloadInterval {
		l.isReloading = true
		go l.reloadFiles() // a slow disk must not delay the handshake
	}
	certificate, signatureCost := l.certificate, l.signatureCost
	l.mutex.Unlock()
	if hello != nil && signatureCost > 0 {
		if client, isScheduled := hello.Conn.(pacedSocket); isScheduled {
			client.owner.listener.options.Scheduler.WaitForTurn(admission.Connections, signatureCost, 0)
		}
	}
	return certificate, nil
}

func (l *certificateLoader) reloadFiles() {
	if err := l.loadFiles(); err != nil {
		l.logger.Warn("keeping the previous certificate", "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loadedAt, l.isReloading = time.Now(), false
}

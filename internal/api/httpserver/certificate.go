package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// reloadInterval is the least time between two readings of the certificate files.
const reloadInterval = time.Second

// certificateLoader follows a certificate's files.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
	isReloading bool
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
	defer l.mutex.Unlock()
	if leaf := certificate.Leaf; l.certificate != nil && isCurrent(l.certificate.Leaf) && !isCurrent(leaf) {
		return fmt.Errorf("certificate %s is valid only from %s to %s", l.certificateFile, leaf.NotBefore, leaf.NotAfter)
	}
	l.certificate = &certificate
	return nil
}

func isCurrent(leaf *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isReloading && time.Since(l.loadedAt) >= reloadInterval {
		l.isReloading = true
		go l.reloadFiles() // a slow disk must not delay the handshake
	}
	return l.certificate, nil
}

func (l *certificateLoader) reloadFiles() {
	if err := l.loadFiles(); err != nil {
		l.logger.Warn("keeping the previous certificate", "error", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loadedAt, l.isReloading = time.Now(), false
}

package httpserver

import (
	"crypto/tls"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/latency/admission"
)

func TestCertificateOutsideItsPeriodDoesNotReplaceAValidOne(t *testing.T) {
	loader := &certificateLoader{certificateFile: filepath.Join(t.TempDir(), "certificate.pem"), keyFile: filepath.Join(t.TempDir(), "key.pem")}
	writeCertificate(t, loader.certificateFile, loader.keyFile)
	require.NoError(t, loader.loadFiles())
	valid := loader.certificate
	for _, start := range []time.Time{time.Now().Add(-2 * time.Hour), time.Now().Add(time.Hour)} {
		writeCertificateForPeriod(t, loader.certificateFile, loader.keyFile, start, start.Add(time.Hour))
		require.ErrorContains(t, loader.loadFiles(), "is valid only from")
		require.Same(t, valid, loader.certificate)
	}
}

func TestFullHandshakeWaitsForTheTurnOfItsSignature(t *testing.T) {
	loader := &certificateLoader{certificateFile: filepath.Join(t.TempDir(), "certificate.pem"), keyFile: filepath.Join(t.TempDir(), "key.pem")}
	transport := writeCertificate(t, loader.certificateFile, loader.keyFile)
	require.NoError(t, loader.loadFiles())
	loader.signatureCost, loader.isReloading = 1<<20, true
	var roundCount atomic.Int64
	address := startServer(t, func(options *Options) {
		options.TLS = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: loader.getCertificate}
		options.Scheduler = admission.New(admission.Options{WaitUntilIdle: func() { roundCount.Add(1) }})
	})
	for range 3 {
		_, err := fetchContent(t.Context(), transport, "https://"+address)
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, roundCount.Load(), int64(2), "each signature takes a whole quantum")
}

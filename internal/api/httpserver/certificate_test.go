package httpserver

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

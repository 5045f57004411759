package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
)

func TestReadsAndWritesTrustOnlyTheConfiguredAuthority(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		fmt.Fprint(w, "x")
	}))
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	for _, isTrusted := range []bool{false, true} {
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		if isTrusted {
			config.RootCAs.AddCert(server.Certificate())
		}
		store, err := client.New(client.Options{URLs: []string{server.URL}, TLSConfig: config, MaxAttempts: 1})
		require.NoError(t, err)
		_, err = readAll(store.Get(t.Context(), oneByteID))
		for _, err := range []error{err, store.Delete(t.Context(), oneByteID)} {
			if isTrusted {
				require.NoError(t, err)
			} else {
				require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
			}
		}
		store.Close()
	}
}

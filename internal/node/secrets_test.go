package node

import (
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

func TestRemovedTokenIsRevokedWhateverElseIsWrong(t *testing.T) {
	authority, err := identity.NewAuthority(identity.NewClusterID())
	require.NoError(t, err)
	pair, err := authority.IssueKeyPair(cluster.SiteA, cluster.NodeRole)
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	writeFiles := func(files secretFiles) {
		for name, content := range files {
			require.NoError(t, os.WriteFile(name, content, 0o600))
		}
	}
	token := auth.GenerateToken()
	for name, changes := range map[string]secretFiles{
		"no file":             {},
		"directory":           {},
		"hung file":           {},
		"no other token":      {"tokens": []byte("# " + token)},
		"invalid other token": {"tokens": []byte("short")},
		"invalid certificate": {"tokens": []byte(auth.GenerateToken()), "certificate": nil},
	} {
		writeFiles(secretFiles{"authority": authority.Certificate, "certificate": pair.Certificate, "key": pair.PrivateKey, "tokens": []byte(token), "admin": nil})
		loaded, err := loadSecrets(vfs.OS{}, SecurityConfig{AuthorityFile: "authority", CertificateFile: "certificate", KeyFile: "key", TokenFile: "tokens", AdminTokenFile: "admin"}, cluster.NodeRole)
		require.NoError(t, err)
		require.NotZero(t, loaded.tokens.GetGrant([]byte("Bearer "+token)))

		require.NoError(t, os.Remove("tokens"))
		if name == "directory" {
			require.NoError(t, os.Mkdir("tokens", 0o700))
		}
		if name == "hung file" { // opening a pipe without a writer blocks
			require.NoError(t, syscall.Mkfifo("tokens", 0o600))
		}
		writeFiles(changes)
		require.Equal(t, name == "no other token", loaded.reloadFiles() == nil, name)
		require.Zero(t, loaded.tokens.GetGrant([]byte("Bearer "+token)), name)
		require.Equal(t, name == "hung file", loaded.tokens.LacksUploadSecrets.Load(), name)
		require.NoError(t, os.RemoveAll("tokens"))

		writeFiles(secretFiles{"certificate": pair.Certificate, "tokens": []byte(token)})
		require.NoError(t, loaded.reloadFiles(), name)
		require.False(t, loaded.tokens.LacksUploadSecrets.Load(), name)
	}
}

// All gateways may share url_secret_file, and uploads with a token do not need it.
func TestURLSecretIOErrorDoesNotWithdrawFromUploads(t *testing.T) {
	t.Chdir(t.TempDir())
	token := auth.GenerateToken()
	require.NoError(t, os.WriteFile("tokens", []byte(token), 0o600))
	require.NoError(t, os.Symlink("url-secret", "url-secret")) // ELOOP counts as an I/O error, like a timeout
	loaded := &secrets{fileSystem: vfs.OS{}, config: SecurityConfig{TokenFile: "tokens", URLSecretFile: "url-secret"}, tokens: auth.NewTokens(nil, nil)}
	require.ErrorIs(t, loaded.reloadFiles(), errSecretIO)
	require.NotZero(t, loaded.tokens.GetGrant([]byte("Bearer "+token)))
	require.False(t, loaded.tokens.LacksUploadSecrets.Load())
}

func TestExposedPlainListenerServesOnlyTokenlessPaths(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	exposed := &process{secrets: &secrets{}}
	go func() {
		_ = exposed.serveOperatorHTTP(t.Context(), wildcardListener{listener}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}()
	for path, expected := range map[string]int{"/metrics": 200, "/readyz": 200, "/v1/admin/status": 403, "/status": 403, "/debug/pprof/": 403} {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expected, response.StatusCode, path)
	}
}

// wildcardListener is a loopback listener that reports the address 0.0.0.0.
type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

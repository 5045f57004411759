package operations

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/test/harness"
)

func loadAuthority(c *harness.Cluster) *identity.Authority {
	authority, err := identity.ParseAuthority(identity.KeyPair{
		Certificate: harness.ReadFileContent(c.T, c.GetFilePath("secrets/authority/authority.crt")),
		PrivateKey:  harness.ReadFileContent(c.T, c.GetFilePath("secrets/authority/authority.key")),
	})
	require.NoError(c.T, err)
	return authority
}

func issueCertificate(c *harness.Cluster, authority *identity.Authority, site cluster.Site, role cluster.Role) tls.Certificate {
	pair, err := authority.IssueKeyPair(site, role)
	require.NoError(c.T, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.PrivateKey)
	require.NoError(c.T, err)
	return certificate
}

// newClientTLSConfig accepts any server and always presents certificate, so that a refusal is the server's.
func newClientTLSConfig(certificate *tls.Certificate) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify: true, NextProtos: []string{"haystore/2", fmt.Sprint("haystore-cluster-version/", cluster.NewestVersion)},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}
}

// sendRawCall returns the code of the reply, or an error if the server closes the connection without one. The
// request is the CBOR value true, which no method takes: a call that is let in fails with errcode.Invalid, unexecuted.
func sendRawCall(t *testing.T, address string, config *tls.Config, method string) (errcode.Code, error) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(harness.ConvergenceTimeout)))
	if config != nil {
		connection = tls.Client(connection, config)
	}
	const headerSize, cborTrue = 10, 0xf5
	request := binary.LittleEndian.AppendUint64([]byte{0, byte(len(method))}, 1)
	if _, err := connection.Write(append(append(request, method...), cborTrue)); err != nil {
		return 0, err
	}
	reply := make([]byte, headerSize)
	_, err = io.ReadFull(connection, reply)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return errcode.Code(reply[0]), err
}

// listServedMethods restarts a process with a debug log, in which it lists the methods that it has registered.
func listServedMethods(c *harness.Cluster, role cluster.Role, name string) []protocol.Descriptor {
	c.StopProcess(name, syscall.SIGTERM)
	logPath := c.GetFilePath(name + ".json")
	c.GetShell().StartServer(logPath, string(role), "--config", c.GetConfigPath(name), "--log-json", "--log-level", "debug")
	var record struct{ Methods []protocol.Descriptor }
	harness.WaitUntil(c.T, name+" has listed its methods", func() error {
		for line := range bytes.Lines(harness.ReadFileContent(c.T, logPath)) {
			if json.Unmarshal(line, &record) == nil && len(record.Methods) > 0 {
				return nil
			}
		}
		return errors.New("the log has no list")
	})
	return record.Methods
}

func TestEveryInternalMethodChecksItsCaller(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	authority := loadAuthority(c)
	callers := map[protocol.Flags]tls.Certificate{
		protocol.AllowLocalNode:       issueCertificate(c, authority, cluster.SiteA, cluster.NodeRole),
		protocol.AllowRemoteNode:      issueCertificate(c, authority, cluster.SiteB, cluster.NodeRole),
		protocol.AllowLocalDirectory:  issueCertificate(c, authority, cluster.SiteA, cluster.DirectoryRole),
		protocol.AllowRemoteDirectory: issueCertificate(c, authority, cluster.SiteB, cluster.DirectoryRole),
	}
	untrustedCallers := map[string]*tls.Config{"no TLS": nil, "no certificate": newClientTLSConfig(&tls.Certificate{})}
	for label, clusterID := range map[string]string{"foreign cluster": identity.NewClusterID(), "foreign authority": authority.GetClusterID()} {
		foreign, err := identity.NewAuthority(clusterID)
		require.NoError(t, err)
		for _, role := range []cluster.Role{cluster.NodeRole, cluster.DirectoryRole} {
			untrustedCallers[label+" "+string(role)] = newClientTLSConfig(new(issueCertificate(c, foreign, cluster.SiteA, role)))
		}
	}
	for role, name := range map[cluster.Role]string{cluster.NodeRole: "a-node-0", cluster.DirectoryRole: "a-directory-0"} {
		address, err := c.GetRPCAddress(name)
		require.NoError(t, err)
		methods := listServedMethods(c, role, name)
		t.Logf("%s serves %d methods", name, len(methods))
		for _, method := range methods {
			for label, config := range untrustedCallers {
				code, err := sendRawCall(t, address, config, method.Name)
				assert.Error(t, err, "%s answered %s with code %d", method.Name, label, code)
			}
			for flag, certificate := range callers {
				expected := errcode.Denied
				if method.Flags&flag != 0 {
					expected = errcode.Invalid
				}
				code, err := sendRawCall(t, address, newClientTLSConfig(&certificate), method.Name)
				require.NoError(t, err, method.Name)
				assert.Equal(t, expected, code, "%s called by %s", method.Name, certificate.Leaf.Subject.CommonName)
			}
		}
	}
}

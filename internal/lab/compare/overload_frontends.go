package compare

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/mipic/haystore/deploy"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
)

// haproxyPortOffset is beyond the ports of the cluster.
const haproxyPortOffset = 190

// createTrustedCertificate makes a certificate for loopback the root of this process and its children, and returns the
// settings with which a node serves it.
func createTrustedCertificate(directory string) (settings string, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", err
	}
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePath, keyPath := filepath.Join(directory, "https.crt"), filepath.Join(directory, "https.key")
	return fmt.Sprintf("\ngateway.tls_certificate_file = %q\ngateway.tls_key_file = %q\n", certificatePath, keyPath), errors.Join(
		certificateErr, keyErr,
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
		os.Setenv("SSL_CERT_FILE", certificatePath),
	)
}

func (t *overloadTestbed) enableHTTPS(ctx context.Context) (entrySites []clusterfile.Site, err error) {
	nodes := slices.Concat(t.cluster.Sites[0].Nodes, t.cluster.Sites[1].Nodes)
	for index, node := range nodes {
		path := t.supervisor.GetConfigPath(node.Name)
		settings, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := os.WriteFile(path, append(settings, t.options.tlsSettings...), 0o600); err != nil {
			return nil, err
		}
		nodes[index].URL = strings.Replace(node.URL, "http:", "https:", 1)
	}
	err = t.restartProcesses(nodes)
	for _, node := range nodes {
		if err == nil {
			err = t.deployment.waitUntilReady(ctx, func() error { return checkReadiness(node.URL) })
		}
	}
	return []clusterfile.Site{{Nodes: nodes}}, err
}

func checkReadiness(url string) error {
	response, err := (&http.Client{Timeout: time.Second}).Get(url + "/readyz/uploads")
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return bench.StatusError(response.StatusCode)
	}
	return nil
}

// startHAProxies runs the shipped configuration for each site, on the generator's cores.
func (t *overloadTestbed) startHAProxies(ctx context.Context) (entrySites []clusterfile.Site, err error) {
	for nearest := range t.cluster.Sites {
		port := t.options.basePort + haproxyPortOffset + nearest
		address, path := fmt.Sprint("127.0.0.1:", port), filepath.Join(t.deployment.directory, fmt.Sprint("haproxy-", nearest))
		var replacements []string
		for index, site := range t.cluster.Sites {
			for node, url := range site.GetNodeURLs() {
				replacements = append(replacements, fmt.Sprintf("%s-node-%d.example:9000", cluster.Site(index^nearest), node), strings.TrimPrefix(url, "http://"))
			}
		}
		if err := os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(deploy.Variant{Address: address}.Apply(deploy.HAProxyConfig))), 0o600); err != nil {
			return nil, err
		}
		if _, err := t.deployment.startProcess(syscall.SIGKILL, nil, "taskset", "-c", formatCores(t.options.cores.generator), "haproxy", "-db", "-f", path); err != nil {
			return nil, err
		}
		if err := t.deployment.waitUntilReady(ctx, func() error { return checkReadiness("http://" + address) }); err != nil {
			return nil, err
		}
		entrySites = append(entrySites, clusterfile.Site{Nodes: []clusterfile.Process{{URL: "http://" + address}}})
	}
	return entrySites, nil
}

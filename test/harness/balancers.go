package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/deploy"
	"github.com/mipic/haystore/internal/api/clusterfile"
)

// BalancerFiles maps each balancer's program to its configuration in deploy.
var BalancerFiles = map[string]string{"haproxy": "haproxy.cfg", "nginx": "nginx.conf"}

// ReadDeployFile returns the text of a file in deploy.
func ReadDeployFile(t testing.TB, fileName string) string {
	return string(ReadFileContent(t, filepath.Join(moduleDirectory, "deploy", fileName)))
}

// StartBalancer runs a shipped configuration with the addresses of gateways, and returns its URL.
func StartBalancer(t testing.TB, gateways []clusterfile.Process, program, fileName string, replacements ...string) string {
	return startBalancer(t, gateways, program, ReadDeployFile(t, fileName), UsesTLS, replacements)
}

// StartTLSBalancer is StartBalancer with TLS on both sides. It has the certificate of package httptest, and expects that.
func StartTLSBalancer(t testing.TB, gateways []clusterfile.Process, program string, replacements ...string) string {
	return startBalancer(t, gateways, program, ReadDeployFile(t, BalancerFiles[program]), true, replacements)
}

// StartBalancerForSites is StartBalancer for any number of gateways.
func StartBalancerForSites(t testing.TB, program string, nearest, other []clusterfile.Process) string {
	return startBalancer(t, nil, program, deploy.ListGateways(ReadDeployFile(t, BalancerFiles[program]), nearest, other), UsesTLS, nil)
}

func startBalancer(t testing.TB, gateways []clusterfile.Process, program, config string, usesTLS bool, replacements []string) string {
	address, directory := fmt.Sprint("127.0.0.1:", ReservePorts(t)), t.TempDir()
	variant, scheme := deploy.Variant{Address: address}, "http://"
	if usesTLS {
		path := getLoopbackCertificatePath()
		variant, scheme = deploy.Variant{Address: address, PublicCertificatePath: path, GatewayAuthorityPath: path, GatewayName: "example.com"}, "https://"
	}
	replacements = append(replacements, "listen 8080", "listen "+address) // of the CDN
	for _, gateway := range gateways {
		replacements = append(replacements, gateway.Name+".example:9000", gateway.GetAddress())
	}
	config, path := variant.Apply(strings.NewReplacer(replacements...).Replace(config)), filepath.Join(directory, "balancer.conf")
	command := exec.Command(program, "-db", "-f", path)
	if program == "nginx" {
		// Debian's nginx.conf has "gzip on" too.
		config = "daemon off; master_process off; pid nginx.pid; events { worker_connections 16384; } http { gzip on; access_log off; client_body_temp_path body; " + config + "}"
		command = exec.Command(program, "-e", "nginx.log", "-p", directory, "-c", path)
	}
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	WaitUntil(t, program+" listens", func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return scheme + address
}

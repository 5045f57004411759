// Package deploy gives tests and benchmarks the shipped configurations.
package deploy

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"

	"github.com/mipic/haystore/internal/api/clusterfile"
)

// HAProxyConfig is the text of haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxyConfig string

// NginxConfig is the text of nginx.conf.
//
//go:embed nginx.conf
var NginxConfig string

var exampleGatewayLine = regexp.MustCompile(`(?m)^.*\b([ab])-node-(\d)\.example:9000.*\n`)

// ListGateways replaces each list of example gateways in a balancer's configuration.
func ListGateways(config string, nearest, other []clusterfile.Process) string {
	gatewaysBySite := map[string][]clusterfile.Process{"a": nearest, "b": other}
	return exampleGatewayLine.ReplaceAllStringFunc(config, func(line string) string {
		var lines strings.Builder
		if match := exampleGatewayLine.FindStringSubmatch(line); match[2] == "0" {
			name := match[1] + "-node-0"
			for _, gateway := range gatewaysBySite[match[1]] {
				fmt.Fprint(&lines, strings.NewReplacer(name+".example:9000", gateway.GetAddress(), name, gateway.Name).Replace(line))
			}
		}
		return lines.String()
	})
}

// Variant adapts a balancer's configuration to a local cluster.
type Variant struct {
	Address string
	// PublicCertificatePath has a certificate and its key. If it is empty, clients use no TLS.
	PublicCertificatePath string
	// GatewayAuthorityPath verifies that the gateways have GatewayName. If it is empty, they use no TLS.
	GatewayAuthorityPath, GatewayName string
}

var (
	listenerTLSSettings = regexp.MustCompile(`(?m) ssl (crt .*|http2)|^ *ssl_certificate.*\n`)
	gatewayTLSSettings  = regexp.MustCompile(`(?m)^ *(default-server ssl|proxy_ssl_).*\n`)
)

// Apply returns the adapted text of config.
func (v Variant) Apply(config string) string {
	if v.PublicCertificatePath == "" {
		config = listenerTLSSettings.ReplaceAllString(config, "")
	}
	if v.GatewayAuthorityPath == "" {
		config = strings.ReplaceAll(gatewayTLSSettings.ReplaceAllString(config, ""), "https://", "http://")
	}
	return strings.NewReplacer(
		" :8443", " "+v.Address, " 8443", " "+v.Address, "abns@", "abns@"+strings.ReplaceAll(v.Address, ":", "-"), "gateway.example", v.GatewayName,
		"/etc/haystore-balancer/public.pem", v.PublicCertificatePath, "/etc/haystore-balancer/gateway-authority.pem", v.GatewayAuthorityPath,
	).Replace(config)
}

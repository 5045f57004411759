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
				fmt.Fprint(&lines, strings.NewReplacer(name+".example:9000", strings.TrimPrefix(gateway.URL, "http://"), name, gateway.Name).Replace(line))
			}
		}
		return lines.String()
	})
}

// Package identity issues and loads the certificates with which a cluster's processes authenticate each other.
//
// A certificate names its holder in one DNS name, ROLE.SITE.CLUSTER.haystore.invalid, which is never resolved.
package identity

import (
	"crypto/x509"
	"fmt"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
)

// Identity is what a certificate proves.
type Identity struct {
	// Cluster is the cluster's random ID in lowercase hexadecimal.
	Cluster string
	Site    cluster.Site
	Role    cluster.Role
}

const nameSuffix = ".haystore.invalid"

// String returns the DNS name in the holder's certificate.
func (i Identity) String() string {
	return fmt.Sprintf("%s.%s.%s%s", i.Role, i.Site, i.Cluster, nameSuffix)
}

// ParseIdentity reads the identity from a certificate, which the caller has verified.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	for _, name := range certificate.DNSNames {
		prefix, hasSuffix := strings.CutSuffix(name, nameSuffix)
		labels := strings.Split(prefix, ".")
		if !hasSuffix || len(labels) != 3 {
			continue
		}
		parsed := Identity{Role: cluster.Role(labels[0]), Cluster: labels[2]}
		if parsed.Site.UnmarshalText([]byte(labels[1])) == nil && (parsed.Role == cluster.NodeRole || parsed.Role == cluster.DirectoryRole) {
			return parsed, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate has DNS names %q, expected ROLE.SITE.CLUSTER%s", certificate.DNSNames, nameSuffix)
}

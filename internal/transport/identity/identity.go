// Package identity issues and loads the certificates with which a cluster's processes authenticate each other.
//
// A certificate names its holder in one DNS name, ROLE.SITE.CLUSTER.haystore.invalid, which is never resolved.
// That of a standby has a second name, GENERATION.generation.haystore.invalid.
package identity

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
)

// Identity is what a certificate proves.
type Identity struct {
	// Cluster is the cluster's random ID in lowercase hexadecimal.
	Cluster string
	Site    cluster.Site
	Role    cluster.Role
	// Generation is no part of String, so a disk stays valid in another generation of its site.
	Generation cluster.SiteGeneration
}

const (
	nameSuffix       = ".haystore.invalid"
	generationSuffix = ".generation" + nameSuffix
)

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
			generation, err := parseGeneration(certificate)
			parsed.Generation = cluster.SiteGeneration(generation)
			return parsed, err
		}
	}
	return Identity{}, fmt.Errorf("certificate has DNS names %q, expected ROLE.SITE.CLUSTER%s", certificate.DNSNames, nameSuffix)
}

func parseGeneration(certificate *x509.Certificate) (uint64, error) {
	for _, name := range certificate.DNSNames {
		if text, hasSuffix := strings.CutSuffix(name, generationSuffix); hasSuffix {
			return strconv.ParseUint(text, 10, 32)
		}
	}
	return 0, nil
}

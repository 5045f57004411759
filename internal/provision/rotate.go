package provision

import (
	"slices"

	"github.com/mipic/haystore/internal/identity"
)

// transitionAuthoritiesPath holds the old and the new authority, for the time in which certificates of both are in use.
const transitionAuthoritiesPath = "authority/both.crt"

// ReplaceAuthority is RenewCertificates under a new authority of the same cluster, which it writes too. Dropping
// the old authority is the only way to revoke a certificate.
func ReplaceAuthority(clusterDirectory, outputDirectory string) error {
	previous, err := loadAuthority(clusterDirectory)
	if err != nil {
		return err
	}
	authority, err := identity.NewAuthority(previous.GetClusterID())
	if err != nil {
		return err
	}
	files, err := issueCertificates(authority)
	if err != nil {
		return err
	}
	files[authorityCertificatePath], files[authorityKeyPath] = authority.Certificate, authority.PrivateKey
	files[transitionAuthoritiesPath] = slices.Concat(previous.Certificate, authority.Certificate)
	return files.writeAll(outputDirectory)
}

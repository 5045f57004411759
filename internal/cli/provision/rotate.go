package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/transport/identity"
)

const (
	// transitionAuthoritiesPath holds the old and the new authority, for the time in which certificates of both are in use.
	transitionAuthoritiesPath = "authority/both.crt"
	// replacementMarkerPath names the successor of an authority, which then issues no more certificates.
	replacementMarkerPath = "authority/replaced-by"
)

// ReplaceAuthority writes a copy of clusterDirectory under a new authority of the same cluster, and marks the old
// authority as replaced. Dropping it is the only way to revoke a certificate.
func ReplaceAuthority(clusterDirectory, outputDirectory string) error {
	previous, err := loadAuthority(clusterDirectory)
	if err != nil {
		return err
	}
	authority, err := identity.NewAuthority(previous.GetClusterID())
	if err != nil {
		return err
	}
	bundles, err := listBundles(clusterDirectory)
	if err != nil {
		return err
	}
	files, err := issueCertificates(authority, bundles)
	if err != nil {
		return err
	}
	files[authorityCertificatePath], files[authorityKeyPath] = authority.Certificate, authority.PrivateKey
	files[transitionAuthoritiesPath] = slices.Concat(previous.Certificate, authority.Certificate)
	for _, target := range bundles {
		files[target.getSecretPaths(target.getDirectory()).AuthorityFile] = authority.Certificate
		if err := files.addRemainingFiles(clusterDirectory, target.getDirectory()); err != nil {
			return err
		}
	}
	if err := files.writeAll(outputDirectory); err != nil {
		return err
	}
	return fileSet{replacementMarkerPath: []byte(outputDirectory + "\n")}.writeAll(clusterDirectory)
}

// addRemainingFiles adds those files of a bundle that the set lacks: its tokens and its edited settings.
func (f fileSet) addRemainingFiles(clusterDirectory, bundleDirectory string) error {
	entries, err := os.ReadDir(filepath.Join(clusterDirectory, bundleDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // an operator may have kept only the authority
		return err
	}
	for _, entry := range entries {
		if name := filepath.Join(bundleDirectory, entry.Name()); f[name] == nil && !entry.IsDir() {
			if f[name], err = os.ReadFile(filepath.Join(clusterDirectory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

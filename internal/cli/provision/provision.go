// Package provision creates a cluster's secrets and example settings.
//
// Its output has the authority and one bundle per site and role. A bundle is all that a machine needs:
//
//	authority/authority.crt, authority.key
//	site-a/node/authority.crt, node.crt, node.key, tokens, admin-tokens, url-secrets, node.toml, haystore-node.service
//	site-a/directory/..., site-b/node/..., site-b/directory/...
package provision

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

const (
	authorityCertificatePath = "authority/authority.crt"
	authorityKeyPath         = "authority/authority.key"
	urlSecretFileName        = "url-secrets"
	s3CredentialsPath        = "s3-credentials"
)

// fileSet maps paths, relative to the output directory, to contents.
type fileSet map[string][]byte

// bundle names the files for the processes of one role in one site.
type bundle struct {
	Site       cluster.Site
	Role       cluster.Role
	Generation cluster.SiteGeneration
}

var firstBundles = []bundle{
	{cluster.SiteA, cluster.NodeRole, 0}, {cluster.SiteA, cluster.DirectoryRole, 0},
	{cluster.SiteB, cluster.NodeRole, 0}, {cluster.SiteB, cluster.DirectoryRole, 0},
}

func (b bundle) getDirectory() string {
	return filepath.Join(GetSiteDirectory("", b.Site, b.Generation), string(b.Role))
}

func (b bundle) getSecretPaths(directory string) node.SecurityConfig {
	return node.SecurityConfig{
		EncryptSiteData: true,
		AuthorityFile:   filepath.Join(directory, "authority.crt"),
		CertificateFile: filepath.Join(directory, string(b.Role)+".crt"),
		KeyFile:         filepath.Join(directory, string(b.Role)+".key"),
		TokenFile:       filepath.Join(directory, "tokens"),
		AdminTokenFile:  filepath.Join(directory, "admin-tokens"),
	}
}

// GetSecurityConfig returns the settings that use a bundle in the output of CreateCluster.
func GetSecurityConfig(outputDirectory string, site cluster.Site, role cluster.Role) node.SecurityConfig {
	return GetGenerationSecurityConfig(outputDirectory, site, 0, role)
}

// GetGenerationSecurityConfig is GetSecurityConfig for any generation of site.
func GetGenerationSecurityConfig(outputDirectory string, site cluster.Site, generation cluster.SiteGeneration, role cluster.Role) node.SecurityConfig {
	target := bundle{site, role, generation}
	directory := filepath.Join(outputDirectory, target.getDirectory())
	security := target.getSecretPaths(directory)
	if _, err := os.Stat(filepath.Join(directory, urlSecretFileName)); err == nil { // the file is optional
		security.URLSecretFile = filepath.Join(directory, urlSecretFileName)
	}
	return security
}

// CreateCluster writes the files of a new cluster and returns its ID. members has the RPC addresses of each
// site's directory members; a site without any gets placeholders.
func CreateCluster(outputDirectory string, members [2][]string) (clusterID string, err error) {
	for site := range members {
		if members[site], err = checkMembers(cluster.Site(site), members[site]); err != nil {
			return "", err
		}
	}
	authority, err := identity.NewAuthority(identity.NewClusterID())
	if err != nil {
		return "", err
	}
	files, err := issueCertificates(authority, firstBundles)
	if err != nil {
		return "", err
	}
	files[authorityCertificatePath], files[authorityKeyPath] = authority.Certificate, authority.PrivateKey
	token, adminToken, urlSecret := auth.GenerateToken(), auth.GenerateToken(), auth.GenerateToken()
	files[s3CredentialsPath] = fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", auth.DeriveAccessKey(token), token)
	for _, target := range firstBundles {
		paths := target.getSecretPaths(target.getDirectory())
		files[paths.AuthorityFile] = authority.Certificate
		files[paths.TokenFile], files[paths.AdminTokenFile] = []byte(token+"\n"), []byte(adminToken+"\n")
		if target.Role == cluster.NodeRole {
			files[filepath.Join(target.getDirectory(), urlSecretFileName)] = []byte(urlSecret + "\n")
		}
		if err := files.addExamples(target, authority.GetClusterID(), members); err != nil {
			return "", err
		}
	}
	return authority.GetClusterID(), files.writeAll(outputDirectory)
}

// checkMembers returns addresses, or placeholders if there are none.
func checkMembers(site cluster.Site, addresses []string) ([]string, error) {
	if len(addresses) == 0 {
		for index := range 5 {
			addresses = append(addresses, fmt.Sprintf("%s-directory-%d.example:9101", site, index))
		}
	}
	for index, address := range addresses {
		addresses[index] = strings.TrimSpace(address)
	}
	return addresses, validation.CheckAddresses("--directory-"+site.String(), addresses)
}

// RenewCertificates writes a new certificate and key for each bundle, signed by the authority in
// clusterDirectory, which is the output of CreateCluster.
func RenewCertificates(clusterDirectory, outputDirectory string) error {
	authority, err := loadAuthority(clusterDirectory)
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
	return files.writeAll(outputDirectory)
}

func loadAuthority(clusterDirectory string) (*identity.Authority, error) {
	if successor, err := os.ReadFile(filepath.Join(clusterDirectory, replacementMarkerPath)); err == nil {
		return nil, fmt.Errorf("the authority in %s was replaced by the one written to %s; use that as --dir, or remove %s to abandon the replacement",
			clusterDirectory, bytes.TrimSpace(successor), replacementMarkerPath)
	}
	certificate, certificateErr := os.ReadFile(filepath.Join(clusterDirectory, authorityCertificatePath))
	key, keyErr := os.ReadFile(filepath.Join(clusterDirectory, authorityKeyPath))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	return identity.ParseAuthority(identity.KeyPair{Certificate: certificate, PrivateKey: key})
}

func issueCertificates(authority *identity.Authority, bundles []bundle) (fileSet, error) {
	files := fileSet{}
	for _, target := range bundles {
		pair, err := authority.IssueForGeneration(target.Site, target.Generation, target.Role)
		if err != nil {
			return nil, err
		}
		paths := target.getSecretPaths(target.getDirectory())
		files[paths.CertificateFile], files[paths.KeyFile] = pair.Certificate, pair.PrivateKey
	}
	return files, nil
}

// writeAll durably creates the files, for their owner only. It writes nothing if one of them exists.
func (f fileSet) writeAll(outputDirectory string) error {
	names := slices.Sorted(maps.Keys(f))
	for _, name := range names {
		path := filepath.Join(outputDirectory, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and is never overwritten; choose another directory", path)
		}
	}
	for _, name := range names {
		path := filepath.Join(outputDirectory, name)
		if err := vfs.CreateDirectories(vfs.OS{}, filepath.Dir(path)); err != nil {
			return err
		}
		if err := vfs.WriteFileAtomically(vfs.OS{}, path, f[name]); err != nil {
			return err
		}
	}
	return nil
}

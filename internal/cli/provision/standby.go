package provision

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// GetSiteDirectory returns the directory with the bundles of one generation of site.
func GetSiteDirectory(clusterDirectory string, site cluster.Site, generation cluster.SiteGeneration) string {
	if generation == 0 {
		return filepath.Join(clusterDirectory, fmt.Sprintf("site-%s", site))
	}
	return filepath.Join(clusterDirectory, fmt.Sprintf("site-%s-%d", site, generation))
}

// listBundles returns firstBundles and those of the standbys in clusterDirectory.
func listBundles(clusterDirectory string) ([]bundle, error) {
	entries, err := os.ReadDir(clusterDirectory)
	bundles := slices.Clone(firstBundles)
	for _, entry := range entries {
		for _, target := range firstBundles {
			_, _ = fmt.Sscanf(entry.Name(), "site-"+target.Site.String()+"-%d", &target.Generation) // another name leaves it zero
			if target.Generation > 0 && entry.Name() == GetSiteDirectory("", target.Site, target.Generation) {
				bundles = append(bundles, target)
			}
		}
	}
	return bundles, err
}

// CreateStandby adds the bundles of a generation of site to clusterDirectory: requested, or the next one if that is zero.
// members has the RPC addresses of its directory.
func CreateStandby(clusterDirectory string, site cluster.Site, requested cluster.SiteGeneration, members []string) (generation cluster.SiteGeneration, _ error) {
	if err := validation.CheckAddresses("--directory", members); err != nil {
		return 0, err
	}
	authority, err := loadAuthority(clusterDirectory)
	if err != nil {
		return 0, err
	}
	existing, err := listBundles(clusterDirectory)
	var membersBySite [2][]string
	for _, target := range existing {
		if target.Site == site {
			generation = max(generation, target.Generation+1)
		} else if target.Role == cluster.DirectoryRole { // any of them may be the current one
			seeds, readErr := readMembers(filepath.Join(clusterDirectory, target.getDirectory(), "directory.toml"))
			membersBySite[target.Site], err = slices.Compact(slices.Sorted(slices.Values(append(seeds, membersBySite[target.Site]...)))), errors.Join(err, readErr)
		}
	}
	if requested != 0 && requested < generation {
		return 0, fmt.Errorf("--generation is %d, expected at least %d", requested, generation)
	}
	generation, membersBySite[site] = max(generation, requested), members
	added := []bundle{{site, cluster.NodeRole, generation}, {site, cluster.DirectoryRole, generation}}
	files, issueErr := issueCertificates(authority, added)
	if err = errors.Join(err, issueErr); err != nil {
		return 0, err
	}
	for _, target := range added {
		if err := errors.Join(files.addExamples(target, authority.GetClusterID(), membersBySite), files.copySharedSecrets(clusterDirectory, target, existing)); err != nil {
			return 0, err
		}
	}
	if err := files.writeAll(clusterDirectory); err != nil {
		return 0, err
	}
	return generation, recordPeerStandby(clusterDirectory, added[0], members)
}

// recordPeerStandby lists standby in the first bundle of the other site. A later generation that has lost its state accepts no peer.
func recordPeerStandby(clusterDirectory string, standby bundle, members []string) error {
	peer := bundle{Site: standby.Site.GetPeer(), Role: cluster.DirectoryRole}
	path := filepath.Join(clusterDirectory, peer.getDirectory(), directory.PeerStandbysFileName)
	standbys, err := directory.ReadPeerStandbys(vfs.OS{}, path)
	if err != nil {
		return err
	}
	extended := directory.PeerStandbys{standby.Generation: members}
	maps.Copy(extended, standbys)
	content, err := json.Marshal(extended)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS{}, path, append(content, '\n'))
}

func readMembers(settingsPath string) ([]string, error) {
	var settings node.ProcessConfig
	content, err := os.ReadFile(settingsPath)
	if err == nil {
		err = toml.Unmarshal(content, &settings)
	}
	if err != nil {
		return nil, fmt.Errorf("read directory_members from %s: %w", settingsPath, err)
	}
	return settings.DirectoryMembers, nil
}

// copySharedSecrets gives target the authorities, tokens and URL secrets of its site's existing bundles. Any of those may
// have missed a rotation, so they must be equal.
func (f fileSet) copySharedSecrets(clusterDirectory string, target bundle, existing []bundle) error {
	secretPaths := target.getSecretPaths("")
	names := []string{secretPaths.AuthorityFile, secretPaths.TokenFile, secretPaths.AdminTokenFile}
	if target.Role == cluster.NodeRole {
		names = append(names, urlSecretFileName)
	}
	for _, name := range names {
		var firstPath string
		targetPath := filepath.Join(target.getDirectory(), name)
		for _, source := range existing {
			if source.Site != target.Site || source.Role != target.Role {
				continue
			}
			path := filepath.Join(clusterDirectory, source.getDirectory(), name)
			content, err := os.ReadFile(path)
			if name == urlSecretFileName && errors.Is(err, fs.ErrNotExist) {
				content, err = []byte(auth.DerivedURLSecret+"\n"), nil
			}
			switch {
			case err != nil:
				return err
			case firstPath == "":
				firstPath, f[targetPath] = path, content
			case !bytes.Equal(content, f[targetPath]):
				return fmt.Errorf("%s differs from %s, so one may have revoked secrets: replace both by the file that the cluster uses", path, firstPath)
			}
		}
	}
	return nil
}

package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// PeerStandbysFileName is beside a member's certificate. Unlike data_dir, that survives the loss of the site.
const PeerStandbysFileName = "peer-standbys.json"

// PeerStandbys has the directory members of each standby of the other site.
type PeerStandbys map[cluster.SiteGeneration][]string

// ReadPeerStandbys returns nil if the file does not exist.
func ReadPeerStandbys(fileSystem vfs.FS, path string) (PeerStandbys, error) {
	var standbys PeerStandbys
	content, err := vfs.ReadFile(fileSystem, path)
	if err == nil {
		err = json.Unmarshal(content, &standbys)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return standbys, nil
}

// checkPeerStandbys lets a new directory take its first peer only if each standby above the accepted generation denies
// that it has replaced the other site.
func (l *leader) checkPeerStandbys(ctx context.Context) error {
	path, site := l.options.PeerStandbysPath, l.options.PeerDirectory.Site
	if l.HasPeer() || path == "" || !l.hasBootstrapFile {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.StandbyCallTimeout)
	defer cancel()
	standbys, err := ReadPeerStandbys(l.options.FileSystem, path)
	accepted := l.options.Client.GetCredentials().GetPeerGeneration()
	for generation, members := range standbys {
		if generation <= accepted {
			continue
		}
		report, err := rpc.CallDirectory(ctx, rpc.NewDirectoryClient(l.options.Client, site, members), protocol.ExchangeDeployments, protocol.DeploymentReport{})
		if current := report.Deployments.GetCurrent(site).Generation; err == nil && current > accepted {
			return fmt.Errorf("generation %d has replaced generation %d of site %s: put its members into peer_directory_members", current, accepted, site)
		} else if err == nil && report.Generation != generation {
			err = fmt.Errorf("its members have generation %d", report.Generation)
		}
		if err != nil {
			return fmt.Errorf("standby %d may have replaced site %s: start it, or remove it from %s if it never has: %w", generation, site, path, err)
		}
	}
	return err
}

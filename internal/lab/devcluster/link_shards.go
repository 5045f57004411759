package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

// A gateway keeps dozens of connections over the link, and the emulator needs two descriptors for each. The link of a
// large cluster therefore consists of several processes, its shards. Shard 0 starts and controls the others, which end
// with it.

// nodesPerLinkShard is how many nodes of each site dial through one shard.
const nodesPerLinkShard = 32

// getLinkAddress gives every shard the same ports, on a loopback address of its own.
func (l *layout) getLinkAddress(shard, port int) string {
	host := netip.AddrFrom4([4]byte{127, byte(shard >> 8), byte(shard), 1})
	return netip.AddrPortFrom(host, uint16(l.BasePort+port)).String()
}

// linkShards is the emulator of this process and, in shard 0, the other shards.
type linkShards struct {
	emulator link.Link

	mutex      sync.Mutex
	conditions link.Conditions
	others     []*Control
}

// startMissingShards calls onFailure if a shard ends later.
func (s *linkShards) startMissingShards(ctx context.Context, loaded layout, directory, adminToken string, onFailure func(error)) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard := len(s.others) + 1; shard*nodesPerLinkShard < len(loaded.listProcesses(Sites[0], cluster.NodeRole)); shard++ {
		command := exec.Command(executable, "dev", LinkCommand, "--dir", directory, "--shard", fmt.Sprint(shard))
		logPath := filepath.Join(directory, logDirectoryName, LinkName+".log")
		if _, err := startChild(command, logPath, func(failed *child) { onFailure(failed.describeExit(fmt.Sprint("link shard ", shard))) }); err != nil {
			return err
		}
		s.others = append(s.others, &Control{linkURL: "http://" + loaded.getLinkAddress(shard, loaded.LinkControlPort), adminToken: adminToken})
	}
	return retryProbe(ctx, s.distributeConditionsLocked)
}

func (s *linkShards) setConditions(ctx context.Context, conditions link.Conditions) (link.Status, error) {
	if err := conditions.Validate(); err != nil {
		return link.Status{}, err
	}
	s.mutex.Lock()
	s.conditions = conditions
	distributionErr := s.distributeConditionsLocked(ctx)
	s.mutex.Unlock()
	status, err := s.getStatus(ctx, struct{}{})
	return status, errors.Join(distributionErr, err)
}

// distributeConditionsLocked divides the bandwidth equally.
func (s *linkShards) distributeConditionsLocked(ctx context.Context) error {
	share, otherCount := s.conditions, link.Bandwidth(len(s.others))
	if share.Bandwidth > 0 {
		share.Bandwidth = max(share.Bandwidth/(1+otherCount), 1)
	}
	s.emulator.SetConditions(share)
	for _, other := range s.others {
		if _, err := callControl[link.Status](ctx, other, other.linkURL+"/conditions", share); err != nil {
			return err
		}
	}
	return nil
}

func (s *linkShards) getStatus(ctx context.Context, _ struct{}) (link.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := s.emulator.GetStatus()
	total.Conditions = s.conditions
	for _, other := range s.others {
		status, err := other.GetLinkStatus(ctx)
		if err != nil {
			return total, err
		}
		total.TunnelCount += status.TunnelCount
		for site, byteCount := range status.BytesFrom {
			total.BytesFrom[site] += byteCount
		}
	}
	return total, nil
}

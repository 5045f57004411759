package objects

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// ErrUpgradePending refuses an upload while the directory may be of a build that lacks the version gate.
var ErrUpgradePending = errcode.Errorf(errcode.UpgradePending, "uploads need cluster version %d, which is not committed", cluster.OldestWritableVersion)

// RecordClusterVersion takes the version of a heartbeat. It ignores a decrease, which a directory reports during its rebuild.
func (s *Service) RecordClusterVersion(version cluster.Version) {
	for known := s.clusterVersion.Load(); uint32(version) > known; known = s.clusterVersion.Load() {
		s.clusterVersion.CompareAndSwap(known, uint32(version))
	}
}

// GetClusterVersion returns a lower bound of the committed version. It is zero before the first heartbeat.
func (s *Service) GetClusterVersion() cluster.Version {
	return cluster.Version(s.clusterVersion.Load())
}

// awaitClusterVersion allows for the heartbeats by which this gateway may learn of a commit later than another.
func (s *Service) awaitClusterVersion(ctx context.Context, version cluster.Version) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*protocol.HeartbeatInterval)
	defer cancel()
	for s.GetClusterVersion() < version && ctx.Err() == nil {
		wakeup.Sleep(ctx, firstSiteTimePollInterval)
	}
	return s.GetClusterVersion() >= version
}

// checkVersionWritable passes before the first heartbeat.
func (s *Service) checkVersionWritable() error {
	if version := s.GetClusterVersion(); version != 0 && version < cluster.OldestWritableVersion {
		return ErrUpgradePending
	}
	return nil
}

package objects

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// ErrHeadersUnsupported refuses an upload whose stored headers a needle cannot hold yet.
var ErrHeadersUnsupported = fmt.Errorf("stored headers need cluster version %d, which is not committed or not yet known to this gateway", cluster.Version4)

// ErrUnknownClusterVersion refuses a request whose effect depends on the committed version.
var ErrUnknownClusterVersion = errors.New("this gateway has not yet learned the cluster version from its directory")

// RecordClusterVersion takes the version of a heartbeat. It ignores a decrease, which a directory reports during its rebuild.
func (s *Service) RecordClusterVersion(version cluster.Version) {
	if version >= cluster.Version4 {
		s.StoresOrigins.Store(true) // before the version, whose readers then trust the flag
	}
	for known := s.clusterVersion.Load(); uint32(version) > known; known = s.clusterVersion.Load() {
		s.clusterVersion.CompareAndSwap(known, uint32(version))
	}
}

// GetClusterVersion returns a lower bound of the committed version. It is zero before the first heartbeat.
func (s *Service) GetClusterVersion() cluster.Version {
	return cluster.Version(s.clusterVersion.Load())
}

// AwaitClusterVersion returns nil once GetClusterVersion is not zero. A gateway that has just started waits for its first heartbeat.
func (s *Service) AwaitClusterVersion(ctx context.Context) error {
	return s.awaitFirstHeartbeat(ctx, func() bool { return s.GetClusterVersion() != 0 }, ErrUnknownClusterVersion)
}

// AwaitHeaderSupport returns nil if needles may have stored headers. A gateway that has just started waits for its first heartbeat.
func (s *Service) AwaitHeaderSupport(ctx context.Context) error {
	return s.awaitFirstHeartbeat(ctx, s.StoresOrigins.Load, ErrHeadersUnsupported)
}

func (s *Service) awaitFirstHeartbeat(ctx context.Context, isKnown func() bool, timeoutError error) error {
	for !isKnown() {
		if err := s.Link.CheckLink(); err != nil {
			return err
		} else if time.Since(s.startedAt) >= firstSiteTimeTimeout || ctx.Err() != nil {
			return timeoutError
		}
		wakeup.Sleep(ctx, firstSiteTimePollInterval)
	}
	return nil
}

package collector

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
)

// HasUnnamedParts reports whether volumes, which are all those of their writers, have a live part that no live manifest
// names. It changes nothing.
func HasUnnamedParts(ctx context.Context, site Site, volumes []cluster.VolumeID) (bool, error) {
	parts, err := (&sweep{site: site, volumes: volumes}).listUnnamedParts(ctx)
	return len(parts) > 0, err
}

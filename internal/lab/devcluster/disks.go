package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

const maxDisksPerNode = 64

// listDisks returns the disks and flash_disks settings of a process. The first disk is the node's default one, so a
// resumed cluster can gain disks.
func (c *Cluster) listDisks(process processLayout) (disks, flashDisks []string) {
	if process.Role != cluster.NodeRole || c.layout.DisksPerNode <= 1 && !c.layout.HasFlash {
		return nil, nil
	}
	directory := c.getPath(process.getName())
	disks = []string{filepath.Join(directory, "disk")}
	for index := 1; index < c.layout.DisksPerNode; index++ {
		disks = append(disks, fmt.Sprint(disks[0], "-", index))
	}
	if c.layout.HasFlash {
		flashDisks = []string{filepath.Join(directory, "flash")}
	}
	return disks, flashDisks
}

func (c *Cluster) createDisks(process processLayout) error {
	for _, path := range slices.Concat(c.listDisks(process)) {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	return nil
}

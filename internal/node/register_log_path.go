package node

import (
	"fmt"
	"path/filepath"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// getRegisterLogPath gives each generation of the site its own log. A replaced generation's votes and layouts would
// override those that its substitute has made since.
func (n *node) getRegisterLogPath(generation cluster.SiteGeneration) string {
	path := filepath.Join(n.config.DataDirectory, registersFileName)
	if generation == 0 {
		return path
	}
	return fmt.Sprintf("%s-%d", path, generation)
}

// removeReplacedRegisterLogs frees the space of the logs before generation.
func (n *node) removeReplacedRegisterLogs(generation cluster.SiteGeneration) {
	for replaced := range generation {
		if err := vfs.RemoveIfExists(n.FS, n.getRegisterLogPath(replaced)); err != nil {
			n.logger.Warn("cannot remove the registers of a replaced site", "error", err)
		}
	}
}

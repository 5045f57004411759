package registerlayout

import (
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// minUploadNodeCount is how many nodes a site needs to take uploads.
const minUploadNodeCount = 2

// loadEarlierNodes sets earlierNodes once, if the directory is rebuilt and has no layout.
func (c *Coordinator) loadEarlierNodes() {
	if c.hasEarlierNodes || c.layout != nil || c.state.GetMeta().RebuiltUnix == 0 {
		return
	}
	names, err := c.listUnregisteredNodes()
	c.earlierNodes, c.hasEarlierNodes = names, err == nil
}

// awaitsEarlierNodesLocked reports whether a rebuilt directory delays its first layout, which would record the loss of
// the site, because most nodes have not reported and may still offer their layout.
func (c *Coordinator) awaitsEarlierNodesLocked(nodes map[string]Node) bool {
	missingCount := 0
	for _, name := range c.earlierNodes {
		if _, isRegistered := nodes[name]; !isRegistered {
			missingCount++
		}
	}
	for _, node := range nodes {
		if node.LogID == 0 && !node.IsRemoved {
			missingCount++
		}
	}
	timeout := absenceTimeout
	if missingCount > len(c.reports) { // the reporting nodes are too few to be the missing ones under new names
		timeout = maxRegistrationTimeout
	}
	hasTimedOut := len(c.reports) >= minUploadNodeCount && time.Since(c.usableAt) >= timeout
	return !c.hasEarlierNodes || missingCount >= len(c.reports) && !hasTimedOut
}

// recordRebuild returns first with a site loss at the end of the second rebuiltUnix, in which a lost register may have
// been used. It returns nil during that second, so that no path signed after the first layout predates the loss.
func recordRebuild(first *metadata.RegisterLayout, rebuiltUnix int64, now time.Time) *metadata.RegisterLayout {
	if now.Unix() == rebuiltUnix {
		return nil
	}
	RecordSiteLoss(first, rebuiltUnix+1)
	return first
}

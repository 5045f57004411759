package admin

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

// GetStatusAfterElections repeats GetStatus, for at most outageTimeout, while a directory has a majority but no leader.
func (c *Client) GetStatusAfterElections(ctx context.Context) (Status, error) {
	isElecting := func(site Site) bool {
		return site.Error != "" && 2*countReachable(site.Directory.Members) > len(site.Directory.Members)
	}
	for startedAt := time.Now(); ; wakeup.Sleep(ctx, minPollInterval) {
		status, err := c.GetStatus(ctx)
		if err != nil || !slices.ContainsFunc(status.Sites[:], isElecting) || time.Since(startedAt) > outageTimeout {
			return status, err
		}
	}
}

package devcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
)

// confirmTime does what "haystore admin confirm-time" does. A resumed cluster continues without it, as a real one would.
func (c *Cluster) confirmTime(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	client := admin.NewClient(c.GetDescription())
	for _, site := range Sites {
		if err := retryProbe(ctx, func(ctx context.Context) error {
			gap, err := client.DescribeTimeGap(ctx, site)
			if err != nil || gap.Gap == 0 {
				return err
			}
			return client.ConfirmTime(ctx, site, gap.Gap)
		}); err != nil {
			c.options.OnFailure("", fmt.Errorf(`site %s may need "haystore admin confirm-time": %w`, site, err))
		}
	}
}

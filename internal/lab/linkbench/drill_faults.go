package linkbench

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const linkCutDuration = 5 * time.Second

// injectFaults spreads the faults over the measured time. No killed process returns.
func (d *drill) injectFaults(ctx context.Context) error {
	faults := []func() error{
		func() error { return d.killLeader(ctx, cluster.SiteA) },
		d.killRack,
		func() error { return d.cutLink(ctx) },
		func() error { return d.killLeader(ctx, cluster.SiteB) },
	}
	for index, injectFault := range faults {
		wakeup.Sleep(ctx, (d.duration-linkCutDuration)/time.Duration(len(faults)+1))
		if err := injectFault(); err != nil {
			return fmt.Errorf("fault %d: %w", index, err)
		}
	}
	return nil
}

func (d *drill) killLeader(ctx context.Context, site cluster.Site) error {
	status, err := d.waitForStatus(ctx, site, func(admin.Site) bool { return true })
	for _, member := range status.Directory.Members {
		if member.Name == status.Directory.Leader {
			d.cluster.KillMember(member.Address)
		}
	}
	return err
}

// killRack spares the gateways that take the load, as a load balancer would turn to them.
func (d *drill) killRack() error {
	for index, node := range d.cluster.Nodes[cluster.SiteA] {
		if index%drillRackCount == drillRackCount-1 {
			d.cluster.KillProcess(node.Name)
		}
	}
	return nil
}

func (d *drill) cutLink(ctx context.Context) error {
	cut := d.getConditions()
	cut.CutFrom = [2]bool{true, true}
	d.link.SetConditions(cut)
	wakeup.Sleep(ctx, linkCutDuration)
	d.link.SetConditions(d.getConditions())
	return ctx.Err()
}

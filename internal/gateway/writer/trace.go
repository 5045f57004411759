package writer

import (
	"fmt"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// describeAttempts names each attempt's volume and stores, with the times of its steps since the upload began.
func (u *upload) describeAttempts() string {
	formatTime := func(stepAt time.Time) string {
		if stepAt.IsZero() {
			return "never"
		}
		return stepAt.Sub(u.startedAt).Round(time.Millisecond).String()
	}
	descriptions := make([]string, len(u.attempts))
	for index, a := range u.attempts {
		steps := []string{"sent " + formatTime(a.status.AppendedAt), "relayed " + formatTime(a.status.DeliveredAt)}
		for site := range cluster.Site(2) {
			replicas := a.volume.log.Volume.ListWriteReplicas(site)
			stores := replicas[0].Node + " and " + replicas[1].Node
			if len(replicas) > cluster.ReplicasPerSite {
				stores = "two of " + replicas[2].Node + ", " + stores
			}
			steps = append(steps, fmt.Sprintf("durable on %s %s", stores, formatTime(a.status.DurableAt[site])))
		}
		descriptions[index] = fmt.Sprintf("volume %s: %s", a.entry.Key.Volume, strings.Join(steps, ", "))
	}
	return "append (" + strings.Join(descriptions, "; ") + ")"
}

package writer

import (
	"fmt"
	"strings"
	"time"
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
		for site, replicas := range a.volume.log.Volume.WriteReplicas {
			steps = append(steps, fmt.Sprintf("durable on %s and %s %s", replicas[0].Node, replicas[1].Node, formatTime(a.status.DurableAt[site])))
		}
		descriptions[index] = fmt.Sprintf("volume %s: %s", a.entry.Key.Volume, strings.Join(steps, ", "))
	}
	return "append (" + strings.Join(descriptions, "; ") + ")"
}

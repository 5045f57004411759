package backup

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/sitetime"
)

// getRestoreUnix takes the later of this machine's and the target's time, so that neither can shorten the trash retention.
func (r *restore) getRestoreUnix(ctx context.Context) int64 {
	reading, _ := r.Target.ExchangeTime(ctx, sitetime.Count{})
	return max(time.Now().UnixMilli(), reading.SiteUnixMilli, reading.WallUnixMilli) / 1000
}

// shiftDeleteTimes gives each dated tombstone at restoreUnix the age that it had at backupUnix. The backup does not say
// for how long its directory ran afterwards.
func shiftDeleteTimes(deleteTimes []int64, backupUnix, restoreUnix int64) {
	const undatedUnix = 1
	for index, deleteUnix := range deleteTimes {
		if deleteUnix > undatedUnix {
			deleteTimes[index] = max(deleteUnix, restoreUnix-max(backupUnix-deleteUnix, 0))
		}
	}
}

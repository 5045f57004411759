package space

// minYieldVolumeCount is the free space, in new volumes, without which a demotion does not wait for the end of a peak. The
// open volumes take about as much before the first job has freed any.
const minYieldVolumeCount = 4

// FlashThresholds are levels of a flash disk's FreeBytes, highest first. See journal/decisions/store/flash-for-images.md.
type FlashThresholds struct {
	// Below DemotionBytes shards are demoted, and below UrgentBytes also during a peak.
	DemotionBytes, UrgentBytes int64
	// UploadBytes is left to write replicas, and to jobs that have no other target.
	UploadBytes int64
}

// GetFlashThresholds returns the thresholds for the setting flash_free_share. With a freeShare of 1 they all equal TotalBytes.
func (d *Disk) GetFlashThresholds(freeShare float64) FlashThresholds {
	demotionBytes := max(int64(freeShare*float64(d.TotalBytes)), 2*d.NewVolumeBytes)
	slackBytes := max(min(demotionBytes, d.TotalBytes-demotionBytes), 0)
	urgentBytes := min(max(demotionBytes-slackBytes/2, minYieldVolumeCount*d.NewVolumeBytes), demotionBytes)
	return FlashThresholds{DemotionBytes: demotionBytes, UrgentBytes: urgentBytes, UploadBytes: demotionBytes - slackBytes*3/4}
}

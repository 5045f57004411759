package state

// RecordBackup sets Meta.BackupUnix.
type RecordBackup struct {
	// WallUnix is the leader's wall time, which an alert compares with that of Prometheus.
	WallUnix int64 `cbor:"WallUnix"`
}

func (c RecordBackup) applyTo(t *transaction) error {
	t.meta.BackupUnix, t.keepsVersion = c.WallUnix, true
	return nil
}

package backup

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestRestoreReadsTheLogsFromTheLatestRecordOfAPostdatedBackup(t *testing.T) {
	savedAt := time.Now().Truncate(time.Second)
	page := metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{{Volume: cluster.Volume{CreatedUnix: savedAt.Unix()}}}}
	var file bytes.Buffer
	require.NoError(t, writeFile(&file, Header{StartedAt: savedAt.Add(24 * time.Hour)}, func(writePage func(metadata.SyncRecords) error) error { return writePage(page) }))
	header, totals, err := Describe(&file)
	require.NoError(t, err)
	r := &restore{header: header, latestRecordUnix: totals.latestRecordUnix}
	require.Equal(t, savedAt.Add(-maxClockSkew).UnixMilli(), r.newLogRequest().SinceUnixMilli)
}

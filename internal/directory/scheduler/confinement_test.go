package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
)

func TestWriterWhoseVolumesAreAlwaysConfinedGetsFewSeals(t *testing.T) {
	const firstDelay = 5 * time.Second
	table := confinementTable{}
	scheduleSeal := func(writer string, createdAt time.Time) time.Time {
		var volume state.Volume
		volume.Volume.WriterNode, volume.Volume.CreatedUnix = writer, createdAt.Unix()
		return table.scheduleSeal(&volume, firstDelay)
	}
	now, sealCount := lifetimeStart, 0
	for ; now.Before(lifetimeStart.Add(7 * day)); sealCount++ {
		dueAt := scheduleSeal("first", now)
		require.Equal(t, dueAt, scheduleSeal("first", now), "a second examination postpones nothing")
		now = dueAt
	}
	require.Equal(t, 17, sealCount)
	require.WithinDuration(t, now, scheduleSeal("second", now), firstDelay+time.Second)
	require.WithinDuration(t, now.Add(time.Hour), scheduleSeal("first", now.Add(time.Hour)), firstDelay+time.Second)
}

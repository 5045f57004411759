package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDamagedWriteReplicaAcknowledgesNoAppend(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, path string) error{
		"unlinked": func(f *fixture, path string) error { return f.memory.Remove(path) },
		"truncated": func(f *fixture, path string) error {
			file, err := f.memory.Open(path, vfs.ReadWrite)
			if err != nil {
				return err
			}
			return errors.Join(file.Truncate(0), file.Close())
		},
		"marked": func(f *fixture, _ string) error {
			f.ListShards(1)[0].MarkDamaged(volume.ErrCorrupt)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			o := f.createWriteReplica(1, 3)
			require.NoError(t, injectFault(f, o.getPath(volume.DataSuffix)))
			o.sendRecords(1)
			require.Error(t, o.awaitOutcome())
			require.EqualValues(t, 3, o.getDurableCount())
			require.True(t, f.awaitReport(o.request.WriteReplica.Shard).Damaged)
		})
	}
}

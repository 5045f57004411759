package tenants

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func TestSavedChangesAreAppendedAndSurviveATornEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.RecordClusterVersion(cluster.Version6)
		saveKeys := func(start, end int) (rewriteCount int) {
			for index := start; index < end; index++ {
				previousSize := f.file.fileSize
				_, err := f.SaveRecords(t.Context(), metadata.TenancyRecords{Credentials: []metadata.Credential{{AccessKey: fmt.Sprint("key-", index), Secret: fmt.Sprint(index)}}})
				if require.NoError(t, err); f.file.fileSize != previousSize {
					rewriteCount++
				}
			}
			return rewriteCount
		}
		require.Less(t, saveKeys(0, 100), 15)
		log, err := os.ReadFile(f.getFilePath() + logSuffix)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(f.getFilePath()+logSuffix, append(log, log[:9]...), 0o600))
		f.stopGateway()
		f.startGateway(f.options)
		require.Equal(t, 100, f.records.Load().CountCredentials())

		f.RecordClusterVersion(cluster.Version5)
		require.Equal(t, 3, saveKeys(100, 103), "a build of version 5 reads no log")
		require.Len(t, f.loadFile().Credentials, 103)
	})
}

package backup

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestBackupOfNewDirectoriesDoesNotReplaceThatOfTheLostOnes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		file := p.saveBackup()
		checkReplacement := func(earlier io.Reader) error {
			totals, err := Save(t.Context(), p.newClient(cluster.SiteB, cluster.SiteB), p.newClient(cluster.SiteB, cluster.SiteA), io.Discard)
			require.NoError(t, err)
			return totals.CheckReplacement(earlier)
		}
		p.BootstrapSite(cluster.SiteB)
		p.AwaitService()
		require.NoError(t, checkReplacement(bytes.NewReader(file)), "a rebuilt directory has the earlier keys")

		p.replaceDirectories()
		p.BootstrapSite(cluster.SiteB)
		p.AwaitService()
		require.ErrorContains(t, checkReplacement(bytes.NewReader(file)), "lacks one of its keys")
		require.NoError(t, checkReplacement(strings.NewReader("no backup")))
	})
}

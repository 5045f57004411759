package table_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// findLocalName returns a name whose home is site a, where the fixture writes and collects.
func findLocalName(keyPrefix string) string {
	for number := 0; ; number++ {
		if protocol.HashTableKey(fmt.Append([]byte(keyPrefix), number)).GetHomeSite() == cluster.SiteA {
			return fmt.Sprint(number)
		}
	}
}

func TestCollectorAbortsTheUploadsOfAnInterruptedDeleteBucket(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base, client := f.restartWithGarbageDelay(0), f.clients[cluster.SiteA]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: findLocalName("b")})
		require.NoError(t, err)
		_, err = client.CreateUpload(t.Context(), bucket, findLocalName("o"+bucket.Name+"\x00"), nil, names.Properties{})
		require.NoError(t, err)
		scan := protocol.TableRead{Ranges: protocol.AllHashRanges, Scan: &protocol.TableScan{Prefix: []byte("u"), Limit: 1}}
		uploadRows, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.ReadTable, scan)
		require.NoError(t, err)
		countUploads := func() int {
			page, err := client.ListUploads(t.Context(), bucket, names.ListQuery{Limit: 1})
			require.NoError(t, err)
			return len(page.Items)
		}

		require.NoError(t, client.DeleteBucket(t.Context(), bucket))
		f.writeInSiteA(base, protocol.TableWrite{Rows: uploadRows.Rows}) // as if the request had ended before its abort
		require.Equal(t, 1, countUploads())
		time.Sleep(5 * time.Second)
		f.collectGarbage(nil)
		require.Zero(t, countUploads())
	})
}

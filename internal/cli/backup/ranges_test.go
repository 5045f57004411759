package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestoreGivesEachRangeItsRowsAndItsLoggedWrites(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startLoggingPair(t)
		ctx, expectedETags := t.Context(), map[string]string{}
		writeNames := func(deletionPeriod int) {
			for index := range 30 {
				name, etag := fmt.Sprint(index%10, "/", index), fmt.Sprint(deletionPeriod)
				if expectedETags[name] = etag; index%deletionPeriod == 0 {
					delete(expectedETags, name)
					require.NoError(t, client.DeleteObject(ctx, bucket, name, names.Condition{}))
				} else if index%2 == 0 || deletionPeriod == 7 {
					require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: name, ETag: etag}, names.Condition{}))
				} else if expectedETags[name] = "7"; index%7 == 0 {
					delete(expectedETags, name)
				}
			}
		}
		emptied, err := client.CreateBucket(ctx, names.Bucket{Name: "videos"})
		require.NoError(t, err)
		p.AddServers(3)
		p.SplitRange(bucket.Name, "3")
		p.SplitRange(bucket.Name, "6")
		p.AwaitRanges()
		writeNames(7)
		upload, err := client.CreateUpload(ctx, bucket, "9/open", nil, names.Properties{})
		require.NoError(t, err)
		file := p.saveBackup()
		p.SplitRange(bucket.Name, "8") // its halves are ahead of the first range
		require.NoError(t, errors.Join(client.PutObject(ctx, emptied, names.Object{Name: "gone"}, names.Condition{}),
			client.DeleteObject(ctx, emptied, "gone", names.Condition{}), client.DeleteBucket(ctx, emptied)))
		writeNames(5)

		p.replaceDirectories()
		require.Error(t, p.restoreBackup(&interruptedFile{ReadSeeker: bytes.NewReader(file)}))
		require.NoError(t, p.restoreBackup(bytes.NewReader(file)))
		for _, firstName := range []string{"", "3", "6"} {
			require.Len(t, p.ListHolders(cluster.SiteA, tabletest.MakeObjectKey(bucket.Name, firstName)), 3, "the rows go to the table servers")
		}
		client = p.finishRestore()
		p.AwaitRanges()
		for site := range cluster.Site(2) {
			ranges, err := p.ListRanges(site)
			require.NoError(t, err)
			require.Len(t, ranges, 3)
			require.Equal(t, expectedETags, listETags(t, tabletest.NewClients(p.Pair)[site], bucket))
		}
		_, err = client.GetUpload(ctx, bucket, upload.Name, upload.ID)
		require.NoError(t, err)
		require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: "9/later"}, names.Condition{}))
	})
}

func TestBackupWithoutTheFirstRangeFailsAndHasTheOthers(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startLoggingPair(t)
		p.SplitRange(bucket.Name, "5")
		p.AddServers(10)
		p.AwaitRanges()
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "7"}, names.Condition{}))
		time.Sleep(time.Second)
		for _, server := range p.ListHolders(cluster.SiteB, nil) {
			server.Stop()
		}
		rowCount, err := AppendNames(t.Context(), p.newClient(cluster.SiteB, cluster.SiteB), cluster.NewestVersion, &bytes.Buffer{})
		require.Error(t, err)
		require.Equal(t, 1, rowCount)
	})
}

func TestAcceptedLossOmitsOnlyTheWritesOfItsOwnRange(t *testing.T) {
	var filter lossFilter
	lower, upper := protocol.TableRow{Key: tabletest.MakeObjectKey("b", "1"), Version: 15}, protocol.TableRow{Key: tabletest.MakeObjectKey("b", "7"), Version: 15}
	value, err := cbor.Marshal(protocol.LossAcceptance{Cause: protocol.LossByRollback, KeptVersion: 10})
	acceptance := protocol.TableRow{Key: []byte(protocol.LossAcceptanceKey), Version: 20, Value: value, LoggedBounds: &protocol.RangeBounds{FirstKey: tabletest.MakeObjectKey("b", "5")}}
	require.NoError(t, errors.Join(err, filter.addLoggedRows([]protocol.TableRow{acceptance})))
	require.True(t, filter.resolveLosses())
	require.Equal(t, []protocol.TableRow{lower}, filter.omitAbandonedRows([]protocol.TableRow{lower, upper}))
}

func startTrimmingPair(t *testing.T) (directoryPair, [2]*loggingGateway, *names.Client, names.Bucket) {
	p, gateways, client, bucket := startLoggingPair(t)
	p.Config.TrimInterval = units.Duration(5 * time.Second)
	for site := range cluster.Site(2) {
		p.StopSite(site)
		p.StartSite(site)
		p.heartbeatSenders[metadata.SkippedStore{Site: site, Name: fmt.Sprint("gateway-", site)}]()
		p.AwaitService()
	}
	return p, gateways, client, bucket
}

func TestRestoreRevivesNoNameWhoseTombstoneIsTrimmed(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startTrimmingPair(t)
		for _, name := range []string{"kept", "deleted"} {
			require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: name}, names.Condition{}))
		}
		earlierFile := p.saveBackup()
		require.NoError(t, client.DeleteObject(t.Context(), bucket, "deleted", names.Condition{}))
		time.Sleep(90 * time.Second)
		file := p.saveBackup()
		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(earlierFile)})
		require.Equal(t, map[string]string{"kept": ""}, listETags(t, client, bucket))

		for _, gateway := range gateways { // as if gateways that were removed before the backup had logged it
			gateway.omitsDeletions.Store(true)
		}
		client, _ = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(file)})
		require.Equal(t, map[string]string{"kept": ""}, listETags(t, client, bucket))
	})
}

// hookedWriter calls beforeFirstWrite once.
type hookedWriter struct {
	io.Writer
	beforeFirstWrite func()
}

func (w *hookedWriter) Write(buffer []byte) (int, error) {
	if hook := w.beforeFirstWrite; hook != nil {
		w.beforeFirstWrite = nil
		hook()
	}
	return w.Writer.Write(buffer)
}

func TestBackupThatSpansASplitAndATrimRestoresEveryName(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, client, bucket := startTrimmingPair(t)
		ctx, expectedETags := t.Context(), map[string]string{}
		for index := range 56 { // two pages
			name := fmt.Sprintf("%03d", index)
			require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: name, Attributes: make([]byte, 10_000)}, names.Condition{}))
			expectedETags[name] = ""
		}
		var file bytes.Buffer
		own := p.newClient(cluster.SiteB, cluster.SiteB)
		totals, err := Save(ctx, own, p.newClient(cluster.SiteB, cluster.SiteA), &file)
		require.NoError(t, err)
		_, err = AppendNames(ctx, own, totals.ClusterVersion, &hookedWriter{&file, func() {
			p.SplitRange(bucket.Name, "010")
			for _, name := range []string{"005", "015", "055"} {
				require.NoError(t, errors.Join(client.DeleteObject(ctx, bucket, name, names.Condition{}), client.PutObject(ctx, bucket, names.Object{Name: name + "-new"}, names.Condition{})))
				delete(expectedETags, name)
				expectedETags[name+"-new"] = ""
			}
			time.Sleep(20 * time.Second) // the halves' leaders know of no backup
		}})
		require.NoError(t, errors.Join(err, AppendEnd(&file, nil)))
		header, _, err := Describe(bytes.NewReader(file.Bytes()))
		require.NoError(t, err)
		require.Len(t, header.listRanges(), 2)
		p.replaceDirectories()
		require.NoError(t, p.restoreBackup(bytes.NewReader(file.Bytes())))
		require.Equal(t, expectedETags, listETags(t, p.finishRestore(), bucket))
	})
}

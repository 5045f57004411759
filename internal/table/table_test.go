package table_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// fixture is a pair with one bucket.
type fixture struct {
	isDiscarded func(context.Context, cluster.NeedleKey) (bool, error)
	*tabletest.Pair
	t           *testing.T
	clients     [2]*names.Client
	directories [2]*rpc.DirectoryClient
	bucket      names.Bucket
	// expectedETags has the acknowledged names.
	expectedETags map[string]string
}

// runWithPair uses virtual time, so no timeout depends on the machine's load.
func runWithPair(t *testing.T, memberCount int, run func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		pair := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), memberCount)
		f := &fixture{Pair: pair, t: t, clients: tabletest.NewClients(pair), directories: pair.NewDirectoryClients(cluster.SiteA), expectedETags: map[string]string{}}
		var err error
		f.bucket, err = f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		run(t, f)
	})
}

// writeNames deletes every deletionPeriod-th name and overwrites the others. Together they fill several pages of a scan.
func (f *fixture) writeNames(deletionPeriod int) {
	client := tabletest.NewClients(f.Pair)[deletionPeriod%2]
	for index := range 150 {
		name, etag := fmt.Sprint("name-", index), fmt.Sprint(deletionPeriod)
		if index%deletionPeriod == 0 {
			require.NoError(f.t, client.DeleteObject(f.t.Context(), f.bucket, name, names.Condition{}))
			delete(f.expectedETags, name)
		} else {
			require.NoError(f.t, client.PutObject(f.t.Context(), f.bucket, names.Object{Name: name, ETag: etag, Attributes: make([]byte, 10_000)}, names.Condition{}))
			f.expectedETags[name] = etag
		}
	}
}

// requireNamesAlone stops the other site, so that no read can fall back to it.
func (f *fixture) requireNamesAlone(site cluster.Site) {
	f.StopSite(site.GetPeer())
	page, err := f.clients[site].ListObjects(f.t.Context(), f.bucket, names.ListQuery{Limit: names.MaxPageSize})
	require.NoError(f.t, err)
	actualETags := map[string]string{}
	for _, object := range page.Items {
		actualETags[object.Name] = object.ETag
	}
	require.Equal(f.t, f.expectedETags, actualETags)
	assert.EqualValues(f.t, len(actualETags)+1, f.getStatus(site).Directory.Table.RowCount)
}

func (f *fixture) getStatus(site cluster.Site) protocol.SiteStatus {
	status, err := rpc.CallDirectory(f.t.Context(), f.directories[site], protocol.GetSiteStatus, protocol.SiteStatusRequest{})
	require.NoError(f.t, err)
	return status
}

func TestRebuiltSiteMergesAllNames(t *testing.T) {
	runWithPair(t, 1, func(_ *testing.T, f *fixture) {
		f.writeNames(7)
		time.Sleep(10 * time.Second) // trims the outboxes
		f.BootstrapSite(cluster.SiteB)
		f.AwaitService()
		f.requireNamesAlone(cluster.SiteB)
	})
}

func TestRolledBackSiteServesNothingUntilItHasMerged(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		member := f.Members[cluster.SiteA][0]
		oldDisk := member.Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
		f.writeNames(3)
		time.Sleep(10 * time.Second) // trims the outboxes
		member.Stop()
		f.StopSite(cluster.SiteB)
		member.Disk = oldDisk
		member.Start()
		time.Sleep(time.Minute)
		_, err := f.clients[cluster.SiteA].GetBucket(t.Context(), f.bucket.Name)
		require.ErrorContains(t, err, "rolled back")
		require.Contains(t, member.Table.GetStatus().Problem, "confirm-disks")

		f.StartSite(cluster.SiteB)
		f.AwaitService()
		f.requireNamesAlone(cluster.SiteA)
	})
}

func TestIsolatedSiteReadsAfterConfirmDisksAndRefusesWrites(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		f.StopSite(cluster.SiteB)
		f.StopSite(cluster.SiteA)
		f.StartSite(cluster.SiteA)
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.ConfirmDisks, protocol.Empty{})
		require.NoError(t, err)
		f.requireNamesAlone(cluster.SiteA)
		_, err = rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, protocol.TableWrite{})
		require.Equal(t, errcode.LinkDown, errcode.GetCode(err))
	})
}

func TestRepeatedWriteKeepsItsFirstOutcome(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		sendWrite := func(request protocol.TableWrite) protocol.TableWriteResponse {
			response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, request)
			require.NoError(t, err)
			return response
		}
		key, base := []byte("key"), sendWrite(protocol.TableWrite{}).Base
		newWrite := func(nonce byte, isDeleted bool, kind protocol.ConditionKind) protocol.TableWrite {
			return protocol.TableWrite{
				ID:         protocol.WriteID{Base: base, Nonce: [16]byte{nonce}},
				Conditions: []protocol.TableCondition{{Kind: kind, Key: key}}, Rows: []protocol.TableRow{{Key: key, IsDeleted: isDeleted}},
			}
		}
		accepted, refused := newWrite(1, false, protocol.RowIsAbsent), newWrite(2, false, protocol.RowIsAbsent)
		require.Zero(t, sendWrite(accepted).Outcome)
		require.Equal(t, 1, sendWrite(refused).Outcome.FailedCondition)
		require.Zero(t, sendWrite(newWrite(3, true, protocol.RowExists)).Outcome)

		assert.Zero(t, sendWrite(accepted).Outcome)
		assert.Equal(t, 1, sendWrite(refused).Outcome.FailedCondition)
		f.BootstrapSite(cluster.SiteA)
		f.AwaitService()
		assert.True(t, sendWrite(accepted).IsBaseStale, "the new group has no receipts")
		response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{key}})
		require.NoError(t, err)
		assert.Zero(t, response.Rows[0])
	})
}

func TestGroupRefusesKeysThatItDoesNotOwnOrOrder(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.SplitRange(f.bucket.Name, "m")
		member, upperKey := f.directories[cluster.SiteA], tabletest.MakeObjectKey(f.bucket.Name, "z")
		_, err := rpc.Call(t.Context(), member.Client, member.ListMembers()[0], protocol.ReadTable, protocol.TableRead{Keys: [][]byte{upperKey}})
		require.ErrorContains(t, err, protocol.ErrRangeNotHeld.Error())
		_, err = rpc.CallDirectory(t.Context(), member, protocol.WriteTable, protocol.TableWrite{Rows: []protocol.TableRow{{Key: upperKey}}})
		assert.Equal(t, errcode.Invalid, errcode.GetCode(err))
		_, err = rpc.CallDirectory(t.Context(), member, protocol.WriteTable, protocol.TableWrite{Hash: 1})
		assert.Equal(t, errcode.NotHeld, errcode.GetCode(err))
	})
}

func TestFullGroupMakesBothSitesRefuseNewNamesButNoDelete(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		f.StopSite(cluster.SiteB)
		f.Config.MaxSize = 1
		f.StartSite(cluster.SiteB)
		f.AwaitService()
		time.Sleep(time.Second)
		for index := range 8 {
			require.ErrorIs(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: fmt.Sprint("new-", index)}, names.Condition{}), names.ErrTableFull)
		}
		assert.Contains(t, fmt.Sprint(f.getStatus(cluster.SiteB).Warnings), "raise table.max_size")
		f.writeNames(1)
		require.NoError(t, f.clients[0].DeleteBucket(t.Context(), f.bucket))
	})
}

func TestGroupFollowsTheDirectoryToNewMembers(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		for index, removed := range f.Members[cluster.SiteA] {
			added := f.AddMember(cluster.SiteA)
			f.clients, f.directories = tabletest.NewClients(f.Pair), f.NewDirectoryClients(cluster.SiteA)
			awaitVoters := func(expected []*tabletest.Member) {
				waittest.WaitUntil(t, "both groups have the expected voters", func() bool {
					status := f.getStatus(cluster.SiteA).Directory
					isExpected := func(actual protocol.DirectoryMember, m *tabletest.Member) bool {
						return actual.Name == m.Name && actual.Voter
					}
					return slices.EqualFunc(status.Members, expected, isExpected) && slices.EqualFunc(status.Table.Members, expected, isExpected)
				})
			}
			_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.AddDirectoryMember, protocol.AddDirectoryMemberRequest{Name: added.Name, Address: added.Address})
			require.NoError(t, err)
			added.Start()
			awaitVoters(f.Members[cluster.SiteA][index:])
			removed.Stop()
			_, err = rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.RemoveDirectoryMember, protocol.NameRequest{Name: removed.Name})
			require.NoError(t, err)
			awaitVoters(f.Members[cluster.SiteA][index+1:])
		}
		f.requireNamesAlone(cluster.SiteA)
	})
}

func TestMemberIsNotRemovedWhileTheTableNeedsItForAQuorum(t *testing.T) {
	for name, hasRanges := range map[string]bool{"one group": false, "ranges": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 3, func(t *testing.T, f *fixture) {
				if f.writeNames(7); hasRanges {
					f.SplitRange(f.bucket.Name, "m")
					f.AwaitRanges()
				}
				leaderName := f.getStatus(cluster.SiteA).Directory.Leader
				followers := slices.DeleteFunc(slices.Clone(f.Members[cluster.SiteA]), func(member *tabletest.Member) bool { return member.Name == leaderName })
				removeMember := func(member *tabletest.Member) error {
					_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.RemoveDirectoryMember, protocol.NameRequest{Name: member.Name})
					return err
				}
				require.NoError(t, removeMember(followers[0]))
				// The directory would have 1 of 1 voters, and the table 1 of 2 or 3, because a removed member exits at once.
				require.ErrorContains(t, removeMember(followers[1]), "voters of the name table would be live, which is no quorum")
			})
		})
	}
}

func TestCorruptTableIsReplacedWithoutStoppingTheDirectory(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		member := f.Members[cluster.SiteA][0]
		member.Stop()
		member.Start() // flushes the log into a table file
		f.AwaitService()
		time.Sleep(5 * time.Second)
		member.Stop()
		directory := filepath.Join(member.DataDirectory, table.DirectoryName, "state")
		fileNames, err := member.Disk.List(directory)
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(fileNames, func(name string) bool { return filepath.Ext(name) != ".sst" }) {
			file, err := member.Disk.OpenReadWrite(filepath.Join(directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 10)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		member.Start()

		// The directory has three live voters, and the table two.
		waittest.WaitUntil(t, "the table forbids another restart", func() bool {
			response, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.CheckRestart, protocol.CheckRestartRequest{Name: f.Members[cluster.SiteA][1].Name})
			return err == nil && slices.Equal(response.Reasons, []string{"1 other voting members of the name table are live and not reserved, and a quorum is 2"})
		})
		waittest.WaitUntil(t, "the member has all rows again", func() bool {
			status := member.Table.GetStatus()
			return status != nil && status.Problem == "" && status.RowCount == int64(len(f.expectedETags))+1
		})
		_, err = member.Disk.Stat(filepath.Join(member.DataDirectory, table.DirectoryName+".discarded", "corrupt"))
		require.NoError(t, err)
	})
}

func newPartID(sequence int) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(sequence)}, Size: 1, MediaCode: 1}
}

// collectGarbage runs a collector in site a, and returns the IDs that it has passed to a delete with the result deleteErr.
func (f *fixture) collectGarbage(deleteErr error) (deletedIDs []objectid.ID) {
	return f.runCollector(func(objectid.ID) error { return deleteErr })
}

// runCollector is collectGarbage with a result for each ID.
func (f *fixture) runCollector(deleteObject func(objectid.ID) error) (deletedIDs []objectid.ID) {
	collector := names.NewCollector(f.clients[cluster.SiteA], func(_ context.Context, ids []objectid.ID) (results []error) {
		for _, id := range ids {
			deletedIDs, results = append(deletedIDs, id), append(results, deleteObject(id))
		}
		return results
	}, slog.New(slog.DiscardHandler))
	collector.IsDiscarded = f.isDiscarded
	collector.HandleHeartbeat(protocol.HeartbeatResponse{HasGarbage: true})
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	collector.Run(ctx)
	return deletedIDs
}

// writeInSiteA ignores the outcome, which is unknown while site B is stopped.
func (f *fixture) writeInSiteA(base protocol.WriteBase, write protocol.TableWrite) protocol.WriteBase {
	write.ID = protocol.WriteID{Base: base, Nonce: [16]byte(fmt.Appendf(nil, "%016x", rand.Uint64()))}
	response, _ := rpc.CallDirectory(f.t.Context(), f.directories[cluster.SiteA], protocol.WriteTable, write)
	return response.Base
}

func (f *fixture) restartWithGarbageDelay(delay time.Duration) protocol.WriteBase {
	f.StopSite(cluster.SiteA)
	f.Config.GarbageDelay = units.Duration(delay)
	f.StartSite(cluster.SiteA)
	f.AwaitService()
	return f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
}

func newBinding(key string, ids ...objectid.ID) protocol.TableWrite {
	row := protocol.TableRow{Key: []byte(key)}
	for _, id := range ids {
		row.ObjectIDs = append(row.ObjectIDs, id.String())
	}
	return protocol.TableWrite{Rows: []protocol.TableRow{row}}
}

func TestGarbageIsDueAfterItsDelayInBothSitesAndStaysUntilItIsDeleted(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Second
		base := f.restartWithGarbageDelay(delay)
		f.writeInSiteA(base, newBinding("key", newPartID(1)))
		f.StopSite(cluster.SiteB)
		f.writeInSiteA(base, newBinding("key", newPartID(2)))
		time.Sleep(2 * delay)
		require.Empty(t, f.collectGarbage(nil), "site b still has the old row")
		f.StartSite(cluster.SiteB)
		f.AwaitService()
		require.Empty(t, f.collectGarbage(nil), "site b may have begun a download")

		time.Sleep(2 * delay)
		require.Equal(t, []objectid.ID{newPartID(1)}, f.collectGarbage(errors.New("injected failure")))
		time.Sleep(time.Minute)
		require.Equal(t, []objectid.ID{newPartID(1)}, f.collectGarbage(nil))
		time.Sleep(time.Minute)
		require.Empty(t, f.collectGarbage(nil))
		assert.EqualValues(t, 2, f.getStatus(cluster.SiteB).Directory.Table.RowCount)
	})
}

func TestUndeletableIDKeepsOnlyItsOwnRowOfGarbage(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base, ids := f.restartWithGarbageDelay(0), make([]objectid.ID, 1200) // two calls of the delete
		for index := range ids {
			ids[index] = newPartID(index)
		}
		malformed := protocol.TableWrite{Rows: []protocol.TableRow{{Key: []byte("key"), ObjectIDs: []string{"malformed"}}}}
		for _, write := range []protocol.TableWrite{malformed, newBinding("key", ids[0]), newBinding("key", ids[1:1199]...), newBinding("key", ids[1199]), newBinding("key")} {
			f.writeInSiteA(base, write)
		}
		deleteObject := func(id objectid.ID) error {
			if id == ids[0] || id == ids[1199] {
				return errors.New("injected failure")
			}
			return nil
		}
		time.Sleep(time.Minute)
		require.Equal(t, ids, f.runCollector(deleteObject))
		time.Sleep(time.Minute)
		require.Equal(t, []objectid.ID{ids[0], ids[1199]}, f.runCollector(deleteObject))
	})
}

func TestUnchangedConditionDetectsAnOverwriteOfAnEmptyObject(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		putMetadata := func(text string, condition names.Condition) error {
			return f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "key", ETag: "empty", Attributes: []byte(text)}, condition)
		}
		require.NoError(t, putMetadata("first", names.Condition{}))
		_, source, err := f.clients[1].GetObject(t.Context(), f.bucket.Name, "key")
		require.NoError(t, err)
		require.NoError(t, putMetadata("second", names.NewUnchangedCondition(source)))
		require.ErrorIs(t, putMetadata("first", names.NewUnchangedCondition(source)), names.ErrPreconditionFailed)
	})
}

func TestAbortFromAnAbandonedHistoryCollectsNoBoundPart(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base, member := f.restartWithGarbageDelay(0), f.Members[cluster.SiteA][0]
		f.writeInSiteA(base, newBinding("parts", newPartID(1), newPartID(2)))
		f.StopSite(cluster.SiteB)
		oldDisk := member.Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
		f.writeInSiteA(base, protocol.TableWrite{DeletePrefix: []byte("parts"), GuardKey: []byte("object")})
		member.Stop()
		abandonedDisk := member.Disk
		member.Disk = oldDisk
		f.StartSite(cluster.SiteB)
		completion := newBinding("object", newPartID(1))
		completion.DeletePrefix = []byte("parts")
		f.writeInSiteA(f.restartWithGarbageDelay(0), completion)

		member.Stop()
		member.Disk = abandonedDisk
		f.restartWithGarbageDelay(0)
		time.Sleep(5 * time.Second)
		assert.Equal(t, []objectid.ID{newPartID(2)}, f.collectGarbage(nil), "only the completion has queued the second part")
	})
}

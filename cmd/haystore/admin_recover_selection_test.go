package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
)

type loggedDelete struct {
	sequence           int
	gateway, tokenName string
	time               time.Time
}

// deleteLogFixture serves the delete logs of the gateways a-0 and b-0, with the merged tombstones of a real state.
type deleteLogFixture struct {
	t           *testing.T
	machine     *statetest.Machine
	deletes     []loggedDelete
	downGateway string
	rebuiltUnix [2]int64
	// storeProblem, unless empty, is the response of a-1, which has no gateway. Otherwise it answers like an older build.
	storeProblem string
	// checkpoints has those that b-0 holds.
	checkpoints []protocol.LogCheckpoint
	// clusterVersion is that of site a. Below Version3, no search consults the tombstones.
	clusterVersion cluster.Version
	// concurrentDeletes are logged after each of the first repeatCount searches of a-0.
	concurrentDeletes []loggedDelete
	repeatCount       int
	mutex             sync.Mutex
}

func newDeleteLogFixture(t *testing.T) *deleteLogFixture {
	machine, _ := statetest.NewPair(t)
	return &deleteLogFixture{t: t, machine: machine, clusterVersion: cluster.Version3}
}

func (f *deleteLogFixture) deleteObject(entry loggedDelete) {
	f.machine.Now, f.deletes = entry.time, append(f.deletes, entry)
	f.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: cluster.Sequence(entry.sequence)}}))
}

func (f *deleteLogFixture) serveSearch(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("name") == f.downGateway || r.PathValue("name") == "a-1" && f.storeProblem == "" {
		http.Error(w, "injected failure", http.StatusConflict)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var request protocol.ListDeletesRequest
	var page protocol.ListDeletesResponse
	assert.NoError(f.t, json.NewDecoder(r.Body).Decode(&request))
	_, later, err := f.machine.GetTrash(0, request.SinceUnixMilli/1000, time.Now().Unix())
	assert.NoError(f.t, err)
	for _, entry := range f.deletes {
		isInRange := entry.time.UnixMilli() >= request.SinceUnixMilli && entry.time.UnixMilli() < request.BeforeUnixMilli
		switch id := fmt.Sprint(entry.sequence); {
		case !isInRange || entry.gateway != r.PathValue("name") || request.TokenName != "" && request.TokenName != entry.tokenName:
		case later.ContainsInt(entry.sequence) || f.clusterVersion < cluster.Version3:
			page.IDs = append(page.IDs, id)
		default:
			page.AlreadyDeletedIDs = append(page.AlreadyDeletedIDs, id)
		}
	}
	switch name := r.PathValue("name"); {
	case name == "a-1":
		page.Problem = f.storeProblem
	case name == "b-0" && r.URL.Query().Has("checkpoints"):
		page.Checkpoints = f.checkpoints
	case name == "a-0" && f.repeatCount > 0:
		f.deletes, f.repeatCount = append(f.deletes, f.concurrentDeletes...), f.repeatCount-1
	}
	assert.NoError(f.t, json.NewEncoder(w).Encode(page))
}

func (f *deleteLogFixture) selectObjects(since time.Time, flags ...string) (ids []string, progress string, _ error) {
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/admin/sites/{site}/nodes/{name}/delete-searches", f.serveSearch)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"sites": [{"name": "a", "cluster_version": {"committed": %d}, "rebuilt_unix": %d, "nodes": [{"name": "a-0", "url": "a"}, {"name": "a-1"}]},
			{"name": "b", "cluster_version": {"committed": 3}, "rebuilt_unix": %d, "nodes": [{"name": "b-0", "url": "b"}]}]}`, f.clusterVersion, f.rebuiltUnix[0], f.rebuiltUnix[1])
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	arguments := []string{"admin", "recover", "--dry-run", "--since", since.Format(time.RFC3339), "--url", server.URL}
	output, progress, err := startClientFixture(f.t).runCommand("", append(arguments, flags...)...)
	return strings.Fields(output), progress, err
}

func TestRecoverySkipsEarlierDeletesWhoseTombstonesWereMerged(t *testing.T) {
	const deleteCount, earlierCount = 1000, 100
	for _, downGateway := range []string{"", "b-0"} {
		t.Run("down="+downGateway, func(t *testing.T) {
			f := newDeleteLogFixture(t)
			// since is in the middle of each aligned interval of 1,024 s or more.
			since := time.Unix(time.Now().Add(-deleteCount*time.Minute).Unix()&^1023+512, 0)
			var expected []string
			for sequence := range deleteCount {
				entry := loggedDelete{sequence, "b-0", "app", since.Add(time.Duration(sequence-earlierCount) * time.Minute)}
				if sequence >= earlierCount {
					entry.gateway, entry.tokenName, expected = "a-0", "job", append(expected, fmt.Sprint(sequence))
				}
				f.deleteObject(entry)
			}
			for sequence := range earlierCount {
				f.deleteObject(loggedDelete{sequence, "a-0", "job", time.Now().Add(-time.Second)})
			}
			f.downGateway = downGateway
			selected, progress, err := f.selectObjects(since)
			require.Equal(t, downGateway != "", err != nil, "error: %v", err)
			require.Subset(t, expected, selected)
			require.Equal(t, deleteCount, len(selected)+strings.Count(progress, "skipped"))
			if downGateway == "" {
				require.Len(t, selected, len(expected))
			} else {
				require.Greater(t, len(selected), len(expected)/2)
			}
		})
	}
}

func TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedToo(t *testing.T) {
	f, now := newDeleteLogFixture(t), time.Now()
	f.deleteObject(loggedDelete{0, "b-0", "app", now.Add(-2 * time.Minute)})
	f.deleteObject(loggedDelete{1, "a-0", "app", now.Add(-2 * time.Minute)})
	for _, sequence := range []int{0, 1, 2, 2} {
		f.deleteObject(loggedDelete{sequence, "a-0", "job", now.Add(-time.Minute)})
	}
	selected, progress, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job")
	require.NoError(t, err)
	require.Equal(t, []string{"2"}, selected)
	require.Equal(t, 2, strings.Count(progress, "skipped"))
}

func TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedAfterTheRange(t *testing.T) {
	f, now := newDeleteLogFixture(t), time.Now()
	for sequence := range 3 {
		f.deleteObject(loggedDelete{sequence, "a-0", "job", now.Add(-10 * time.Minute)})
	}
	f.deleteObject(loggedDelete{0, "a-0", "app", now.Add(-time.Minute)})
	for sequence, gateway := range []string{"a-0", "a-0", "b-0"} {
		f.deleteObject(loggedDelete{sequence, gateway, "job", now.Add(-time.Minute)})
	}
	selected, _, err := f.selectObjects(now.Add(-time.Hour), "--before", "5m", "--deleted-by", "job")
	require.NoError(t, err)
	require.Equal(t, []string{"1", "2"}, selected)
}

func TestRecoverySkipsAnEarlierDeleteWhoseTombstoneHasTheTimeOfARestore(t *testing.T) {
	for downGateway, expected := range map[string][]string{"": {"1", "2"}, "b-0": {"2"}} {
		f, now := newDeleteLogFixture(t), time.Now()
		restoredAt := now.Add(-30 * time.Minute)
		f.downGateway, f.rebuiltUnix = downGateway, [2]int64{restoredAt.Unix(), restoredAt.Unix() + 1}
		f.deletes = []loggedDelete{{0, "b-0", "app", now.Add(-24 * time.Hour)}}
		f.deleteObject(loggedDelete{0, "a-0", "job", restoredAt})
		f.deleteObject(loggedDelete{1, "a-0", "job", restoredAt})
		f.deleteObject(loggedDelete{2, "a-0", "job", now.Add(-time.Minute)})
		selected, _, err := f.selectObjects(now.Add(-time.Hour))
		require.Equal(t, downGateway != "", err != nil, "error: %v", err)
		require.Equal(t, expected, selected)
	}
}

func TestRecoveryFailsForTheLogOfADisabledGateway(t *testing.T) {
	f := newDeleteLogFixture(t)
	f.storeProblem = "injected problem"
	_, _, err := f.selectObjects(time.Now().Add(-time.Hour))
	require.ErrorContains(t, err, "a-1 are not included: injected problem")
}

func TestRecoveryFailsUnlessEachCheckpointHasItsEntry(t *testing.T) {
	deletedAt := time.Now().Add(-time.Minute)
	newCheckpoint := func(node string, previousOffsetMilli, offsetMilli int64) protocol.LogCheckpoint {
		position := protocol.LogPosition{Site: cluster.SiteA, Node: node, UnixMilli: deletedAt.UnixMilli() + offsetMilli}
		return protocol.LogCheckpoint{Position: position, PreviousUnixMilli: deletedAt.UnixMilli() + previousOffsetMilli}
	}
	for name, testCase := range map[string]struct {
		checkpoint    protocol.LogCheckpoint
		expectedError string
	}{
		"predecessor":             {newCheckpoint("a-0", -3, -2), ""},
		"removed gateway":         {newCheckpoint("a-9", -2, -1), ""},
		"rollback of the memory":  {newCheckpoint("a-0", -2, -1), "its log lacks a delete"},
		"silent disabled gateway": {newCheckpoint("a-1", -2, -1), "some deletes through a-1 are not included"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDeleteLogFixture(t)
			f.deleteObject(loggedDelete{1, "a-0", "job", deletedAt})
			f.checkpoints = []protocol.LogCheckpoint{newCheckpoint("a-0", -2, 0), testCase.checkpoint}
			if _, _, err := f.selectObjects(deletedAt.Add(-time.Hour)); testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}

func TestRecoverySearchesBeyondTheTimeOfTheCommand(t *testing.T) {
	f, now := newDeleteLogFixture(t), time.Now()
	f.deleteObject(loggedDelete{1, "a-0", "job", now.Add(-time.Second)})
	f.deleteObject(loggedDelete{2, "b-0", "job", now.Add(-time.Second)})
	f.deletes[1].time = now.Add(10 * time.Minute)
	f.deletes = append(f.deletes, loggedDelete{1, "b-0", "app", now.Add(10 * time.Minute)})
	selected, _, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job")
	require.NoError(t, err)
	require.Equal(t, []string{"2"}, selected)
}

func TestRecoverySkipsAnEarlierDeleteUnderClusterVersion2(t *testing.T) {
	for downGateway, expected := range map[string][]string{"": {"1"}, "b-0": {}} {
		f, now := newDeleteLogFixture(t), time.Now()
		f.downGateway, f.clusterVersion = downGateway, cluster.Version2
		f.deleteObject(loggedDelete{0, "b-0", "app", now.Add(-24 * time.Hour)})
		f.deleteObject(loggedDelete{0, "a-0", "job", now.Add(-time.Minute)})
		f.deleteObject(loggedDelete{1, "a-0", "job", now.Add(-time.Minute)})
		selected, progress, err := f.selectObjects(now.Add(-time.Hour))
		require.Equal(t, downGateway != "", err != nil, "error: %v", err)
		require.Equal(t, expected, selected)
		require.Contains(t, progress, "0: skipped")
	}
}

func TestRecoveryByTokenToleratesItsConcurrentRepeats(t *testing.T) {
	for repeatCount, expected := range map[int][]string{4: {"1", "2"}, 1000: {"2"}} {
		f, now := newDeleteLogFixture(t), time.Now()
		f.deleteObject(loggedDelete{0, "a-0", "app", now.Add(-time.Minute)})
		for sequence := range 3 {
			f.deleteObject(loggedDelete{sequence, "a-0", "job", now.Add(-time.Minute)})
		}
		f.concurrentDeletes, f.repeatCount = []loggedDelete{{0, "a-0", "job", now}, {1, "a-0", "job", now}}, repeatCount
		selected, _, err := f.selectObjects(now.Add(-time.Hour), "--deleted-by", "job")
		require.Equal(t, expected, selected)
		if len(expected) == 2 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "still repeats")
		}
	}
}

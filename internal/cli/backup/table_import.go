package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	tablestate "github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxSessionsPerPage bounds how often a range may change its leader during one push.
const maxSessionsPerPage = 10

// tableImporter plays the other site's name table. Each range of the target serves its rows once it has merged that site's
// new, empty one.
type tableImporter struct {
	groups  *rangemap.Plain
	request protocol.TableSessionRequest
	pushes  *errgroup.Group
	// pushing ends with the first failed push.
	pushing context.Context
}

// rangeSession orders the pushes to one range.
type rangeSession struct {
	bounds   protocol.RangeBounds
	response protocol.TableSessionResponse
	// lastPushDone is nil before the first push.
	lastPushDone chan struct{}
}

// newTableImporter gives the target the backup's ranges.
func (i *importer) newTableImporter(ctx context.Context, ranges []protocol.RangeBounds) (*tableImporter, error) {
	// Any page makes this importer the directory's peer.
	err := i.pushPage(ctx, metadata.SyncRecords{}, metadata.ScanPosition{NextVolume: i.page.End.NextVolume + 1})
	if err == nil && len(ranges) > 1 {
		var firstKeys [][]byte
		for _, bounds := range ranges {
			firstKeys = append(firstKeys, bounds.FirstKey)
		}
		_, err = callDirectory(ctx, protocol.FoundTableRanges, i.target, firstKeys)
	}
	t := &tableImporter{groups: rangemap.NewPlain(i.target), request: protocol.TableSessionRequest{Sender: i.tableMark, Directory: i.sender.Incarnation, Ranges: protocol.AllHashRanges}}
	if err == nil && len(ranges) > 1 {
		err = t.groups.Refresh(ctx, nil)
	}
	t.pushes, t.pushing = errgroup.WithContext(ctx)
	t.pushes.SetLimit(maxConcurrentRanges)
	if err == nil { // for checkTableUnused
		err = t.openSession(&rangeSession{bounds: ranges[0]})
	}
	return t, err
}

// startPush returns the error of an earlier one, if that has failed.
func (t *tableImporter) startPush(session *rangeSession, push protocol.TablePush) error {
	previous, done := session.lastPushDone, make(chan struct{})
	session.lastPushDone = done
	t.pushes.Go(func() error {
		defer close(done)
		if previous != nil {
			<-previous
		}
		err := t.sendPush(session, push)
		if err != nil && !session.bounds.IsWhole() {
			err = fmt.Errorf("range %q: %w", protocol.FormatRangeKey(session.bounds.FirstKey), err)
		}
		return err
	})
	return context.Cause(t.pushing)
}

func (t *tableImporter) sendPush(session *rangeSession, push protocol.TablePush) (err error) {
	push.FirstKey, push.HasEntries = session.bounds.FirstKey, true
	for range maxSessionsPerPage {
		if push.Sender, push.ReceiverEpoch = session.response.SenderMark, session.response.Receiver.Epoch; push.ReceiverEpoch != 0 {
			if _, err = callRange(t.pushing, t.groups, push.FirstKey, protocol.PushTableRows, push); !errors.Is(err, tablestate.ErrEpochEnded) {
				return err
			}
		}
		if err := t.openSession(session); err != nil {
			return err
		}
	}
	return err
}

func (t *tableImporter) openSession(session *rangeSession) (err error) {
	request := t.request
	for request.Bounds = session.bounds; ; {
		request.Checked = session.response.SenderMark
		if session.response, err = callRange(t.pushing, t.groups, request.Bounds.FirstKey, protocol.OpenTableSession, request); err != nil || session.response.SenderMark == request.Sender {
			return err
		}
	}
}

func callRange[Request, Response any](ctx context.Context, groups *rangemap.Plain, key []byte, method protocol.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	groups.LocateGroup(ctx, key)
	return rangemap.Call(ctx, groups, key, method, request)
}

// checkTableUnused refuses a target that may hold the names of another backup. One of cluster version 4 has no tombstones
// of names, so the union of two would have deleted ones.
func checkTableUnused(ctx context.Context, target *rpc.DirectoryClient, mark protocol.TableMark) error {
	groups := rangemap.NewPlain(target)
	_ = groups.Refresh(ctx, nil) // a directory of cluster version 5 has one range
	// A request whose Checked equals its Sender opens no session.
	request := protocol.TableSessionRequest{Sender: mark, Checked: mark, Ranges: protocol.AllHashRanges, Bounds: groups.FindGroup(nil).Bounds}
	session, err := callRange(ctx, groups, nil, protocol.OpenTableSession, request)
	if err == nil && !slices.Contains([]protocol.TableMark{{}, mark}, session.SenderMark) {
		return fmt.Errorf("an interrupted restore has left the names of another backup, or of a run that differed in --keep-public-buckets, in site %s: stop its members, move their data_dir aside, and bootstrap them again", target.Site)
	}
	return err
}

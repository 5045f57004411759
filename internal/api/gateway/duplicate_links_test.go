package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// interceptAttemptReports replaces the other site's gateway. receiveReport waits for the next report to it.
func (f *fixture) interceptAttemptReports() (receiveReport func() protocol.AttemptReport) {
	reports := make(chan protocol.AttemptReport, 16)
	endpoint, _ := f.network.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
		f.remoteStore.registerHandlers(server, nil)
		rpc.Handle(server, protocol.ReportAttempt, func(_ context.Context, report protocol.AttemptReport) (protocol.Empty, error) {
			reports <- report
			return protocol.Empty{}, nil
		})
	})
	peerDirectory := &fakeDirectory{keys: f.directories[1].keys, gateway: cluster.Node{Name: "b-1", URL: "http://b-1", Endpoint: endpoint}, link: &f.remoteStore.pause}
	member, _ := f.network.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) { peerDirectory.registerHandlers(server, f.addTombstone) })
	f.restartWithOptions(func(options *Options) {
		options.PeerDirectory = rpc.NewDirectoryClient(options.Client, cluster.SiteB, []string{member.Address})
	})
	waittest.WaitUntil(f.t, "the gateway knows its peer", func() bool { return len(f.link.ListPeerGateways()) > 0 })
	return func() protocol.AttemptReport {
		waittest.WaitUntil(f.t, "an attempt is reported", func() bool { return len(reports) > 0 })
		return <-reports
	}
}

func TestDuplicateOfALostGatewayIsLinkedByTheReceiverOfItsReport(t *testing.T) {
	f := newSlotFixture(t)
	receiveReport := f.interceptAttemptReports()
	f.crashDuringAppend()
	f.restartWithOptions(func(options *Options) { options.FS = vfs.NewMemory() })
	_, err := f.objects.Attempts.WatchAttempt(t.Context(), receiveReport())
	require.NoError(t, err)
	f.waitForLinkToFirstAppend(f.uploadWithKey())
	require.False(t, f.isAppendDeleted(0))
}

func TestReportOfAnAttemptSettlesTheEarlierOnes(t *testing.T) {
	f := newSlotFixture(t)
	receiveReport := f.interceptAttemptReports()
	first := f.uploadWithKey()
	require.Equal(t, first.id.Needle, receiveReport().Needle)
	f.uploadWithKey()
	require.Equal(t, []cluster.NeedleKey{first.id.Needle}, receiveReport().Settled)
}

func TestWithdrawnObjectIsLinkedWhileItsProofWaitsForAHolder(t *testing.T) {
	f := newSlotFixture(t)
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		record, _ := objects.DecodeRecord[map[int]any](request.Value, nil)
		if id, err := objectid.Parse(fmt.Sprint(record[1])); err == nil && id.Needle.Sequence == 0 { // slotRecord.ObjectID
			return errInjectedHolderFailure
		}
		return serve()
	})
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.waitForLinkToFirstAppend(f.uploadWithKey())
	require.False(t, f.isAppendDeleted(0))
	f.setRegisterFault(nil)
	waittest.WaitUntil(t, "the duplicate is deleted", func() bool { return f.isAppendDeleted(0) })
}

func TestDuplicateIsLinkedAfterBothGatewaysHaveLostItsAttempt(t *testing.T) {
	f := newSlotFixture(t)
	f.crashDuringAppend()
	f.restartWithOptions(func(options *Options) { options.FS = vfs.NewMemory() })
	repeat := f.uploadWithKey()
	f.waitUntilSettled()
	knownbug.ExpectFailure(t, "erased-despite-stopped-gateway", func(t require.TestingT) {
		require.NotEmpty(t, f.directories[0].listCopyLinks(repeat.id.Needle))
	})
}

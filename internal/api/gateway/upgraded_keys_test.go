package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// startUnderVersion2 leaves site A in epoch 0, and the object of localKey only in a register of site B.
func (f *fixture) startUnderVersion2() (first object, sendHeartbeat func(cluster.Version)) {
	first = f.uploadWithKey()
	f.remoteStore.registers.Store(f.newReadyTable())
	f.remoteRegisters.SetLayout(&metadata.RegisterLayout{Revision: 2, Epochs: []uint64{1}, Members: []metadata.RegisterMember{{Name: "b", Endpoint: f.remoteStore.node.Endpoint}}})
	openRegister := func(site cluster.Site) *register.Register {
		name := objects.RegisterName{Site: site, Key: objects.DeriveRegisterKey("idempotency key", []byte(localKey))}
		opened, err := f.objects.OpenRegister(f.t.Context(), name, time.Hour)
		require.NoError(f.t, err)
		return opened
	}
	_, err := openRegister(cluster.SiteB).UpdateValue(f.t.Context(), func([]byte, bool) ([]byte, error) {
		return openRegister(cluster.SiteA).ReadValue(f.t.Context())
	})
	require.NoError(f.t, err)
	follower := &register.LayoutFollower{Table: register.NewTable(1<<20, time.Now(), nil)}
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if request.Epoch > 0 && follower.Table.GetLayout() == nil { // a late call would end epoch 0
			return errInjectedHolderFailure
		}
		return serve()
	})
	f.restartWithOptions(func(options *Options) { options.FS, options.Registers = vfs.NewMemory(), follower.Table })
	for _, store := range f.stores {
		store.registers.Store(register.NewTable(1<<20, time.Now(), nil))
	}
	waittest.WaitUntil(f.t, "the holders vote", f.stores[len(f.stores)-1].registers.Load().IsReady)
	sendHeartbeat = func(version cluster.Version) {
		follower.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: version})
	}
	sendHeartbeat(cluster.Version2)
	return first, sendHeartbeat
}

func TestKeyOfEpoch0IsFoundInTheOtherSiteAfterTheCommit(t *testing.T) {
	f := newSlotFixture(t)
	layout := f.options.Registers.GetLayout()
	first, sendHeartbeat := f.startUnderVersion2()
	sendHeartbeat(cluster.Version3)
	require.Equal(t, first.id, f.uploadWithKey().id, "before the first layout")
	f.options.Registers.SetLayout(layout)
	require.Equal(t, first.id, f.uploadWithKey().id, "after the first layout")
}

func TestGatewayThatHasNotHeardOfTheCommitFindsAKeyOfTheOtherSite(t *testing.T) {
	f := newSlotFixture(t)
	first, _ := f.startUnderVersion2()
	repeat := f.uploadWithKey()
	knownbug.ExpectFailure(t, "key-unknown-in-other-site-after-commit", func(t require.TestingT) { require.Equal(t, first.id, repeat.id) })
}

package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// commitTombstone leaves the stores unaware, as they are just after a delete's acknowledgement.
func (f *fixture) commitTombstone(idText string) {
	id, err := objectid.Parse(idText)
	require.NoError(f.t, err)
	f.addTombstone(id.Needle)
}

func TestKeyedRepeatAfterADeleteIsRefused(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.commitTombstone(f.sendWithKey().getField(t, "id"))
	f.sendWithKey().requireError(t, http.StatusGone, "object_deleted")
}

func TestRepeatToASignedPathAfterADeleteIsRefused(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	f.commitTombstone(f.sendRequest(http.MethodPost, path, strings.NewReader("12")).getField(t, "id"))
	f.sendRequest(http.MethodPost, path, strings.NewReader("12")).requireError(t, http.StatusGone, "object_deleted")
}

func TestTusUploadReturnsNoDeletedID(t *testing.T) {
	f := newIdempotencyFixture(t)
	path := f.signLocalPath()
	location := f.createTusUpload(path)
	f.commitTombstone(f.sendLastPatch(location).header.Get(headerObjectID))
	require.Equal(t, http.StatusGone, f.sendTusRequest(http.MethodHead, location).status)
	f.startPatch(f.createTusUpload(path), 0, "12").readResponse().requireError(t, http.StatusGone, "object_deleted")
}

func TestRepeatNeedsEitherDirectory(t *testing.T) {
	f := newIdempotencyFixture(t)
	firstID := f.sendWithKey().getField(t, "id")
	id, err := objectid.Parse(firstID)
	require.NoError(t, err)
	stopped, stop := f.network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(*rpc.Server) {})
	stop()
	unreachable := rpc.NewDirectoryClient(f.Client, cluster.SiteA, []string{stopped.Address})
	f.restartWithOptions(func(options *gateway.Options) { options.Directory = unreachable })
	require.NoError(t, f.Objects.CheckRepeatedID(t.Context(), id))
	f.restartWithOptions(func(options *gateway.Options) { options.PeerDirectory = unreachable })
	require.Equal(t, errcode.Unavailable, errcode.GetCode(f.Objects.CheckRepeatedID(t.Context(), id)))
}

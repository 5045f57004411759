package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestUploadOfAnUnknownSubstituteIsNotReportedAsAbsent(t *testing.T) {
	f := newIdempotencyFixture(t)
	id := strings.TrimPrefix(f.createTusUpload(signedurl.UploadsPath), signedurl.UploadsPath+"/")
	getStatus := func(idText string) int {
		return f.sendRequest(http.MethodHead, signedurl.UploadsPath+"/"+idText, nil, headerTusResumable, tusVersion).status
	}
	unknownID := id[:1] + strings.Repeat("0", len(id)-1)
	require.Equal(t, http.StatusOK, getStatus(id))
	require.Equal(t, http.StatusNotFound, getStatus(unknownID))
	require.Equal(t, http.StatusServiceUnavailable, getStatus(unknownID+".g1"))
}

func TestSubstituteNamesItsGenerationInAnUploadLocation(t *testing.T) {
	newGateway := func(site cluster.Site, generation cluster.SiteGeneration) *Gateway {
		client := rpctest.NewCluster(t).SelectGeneration(generation).NewClient(site, cluster.NodeRole)
		return &Gateway{Server: &frontend.Server{Service: &gateway.Service{Options: gateway.Options{Client: client}}}}
	}
	survivor, replaced, substitute := newGateway(cluster.SiteA, 0), newGateway(cluster.SiteB, 0), newGateway(cluster.SiteB, 1)
	id := []byte("b00")
	location := []byte(substitute.formatUploadLocation(string(id)))
	require.NoError(t, substitute.checkUploadGeneration(location, id))
	require.Error(t, replaced.checkUploadGeneration(location, id))
	require.Error(t, survivor.checkUploadGeneration(location, id))
	survivor.Client.GetCredentials().RaisePeerGeneration(new(cluster.SiteGeneration(1)))
	require.NoError(t, survivor.checkUploadGeneration(location, id))
}

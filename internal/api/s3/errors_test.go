package s3

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/remotesite"
)

func TestUnconfirmedWriteOfANameDoesNotClaimALinkOutage(t *testing.T) {
	api := &API{server: &frontend.Server{}}
	unconfirmed := errors.Join(&names.PendingWriteError{}, errcode.Errorf(errcode.LinkDown, "no gateway of either site can write its name log"))
	classified := api.classifyError(gateway.OperationUpload, unconfirmed)
	require.True(t, classified.isRetryable())
	require.NotContains(t, classified.Message, "unreachable")
	require.Contains(t, classified.Message, "haystore status")
	require.Contains(t, api.classifyError(gateway.OperationUpload, remotesite.ErrLinkDown).Message, "the other site is unreachable")
}

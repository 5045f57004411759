package httpserver

import (
	"context"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/socket"
)

// socketStateKey names the context value of type func() socket.State. fasthttp would close a value that is the socket itself.
type socketStateKey struct{}

// WithClientSocket returns the context of a net/http connection, for GetClientClosedCheck.
func WithClientSocket(ctx context.Context, client *socket.Conn) context.Context {
	return context.WithValue(ctx, socketStateKey{}, client.GetState)
}

// AttachClientSocket is WithClientSocket for a request that is passed on to a net/http handler.
func AttachClientSocket(request *fasthttp.RequestCtx) {
	request.SetUserValue(socketStateKey{}, GetConn(request).socket.GetState)
}

// GetClientClosedCheck returns a function that reports whether the kernel has received the client's FIN or reset. Unlike
// ctx.Done, it does not depend on a read, which a process that resumes from a pause may not have made yet.
func GetClientClosedCheck(ctx context.Context) func() bool {
	getState, isSet := ctx.Value(socketStateKey{}).(func() socket.State)
	return func() bool { return isSet && getState().Peer != socket.PeerConnected }
}

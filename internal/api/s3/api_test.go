package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

func TestBearerTokenDoesNotSelectTheAPI(t *testing.T) {
	api := &API{}
	for path, isS3 := range map[string]bool{"/avatars/user.jpg": true, "/v1/objects": false, "/metrics": false, "/": false} {
		var http fasthttp.RequestCtx
		http.Request.SetRequestURI(path)
		http.Request.Header.Set(fasthttp.HeaderAuthorization, "Bearer session")
		require.Equal(t, isS3, api.SelectAPI(&http) != nil, path)
	}
}

package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

func TestOnlyALongRequestIsAnsweredEarly(t *testing.T) {
	finish := make(chan struct{})
	address := startServer(t, func(options *Options) {
		options.Handle = func(request *fasthttp.RequestCtx) {
			interval, err := time.ParseDuration(string(request.Path()[1:]))
			assert.NoError(t, err)
			GetConn(request).AddField("Early", []byte("1"))
			stop := ScheduleEarlyResponse(request, interval, []byte("start"))
			<-finish
			assert.False(t, GetConn(request).IsClientGone())
			stop()
			request.SetStatusCode(http.StatusConflict)
			SetBody(request, bytesBody("start,end"), 9)
		}
	})
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	early, err := client.Get("http://" + address + "/1ms")
	require.NoError(t, err)
	defer early.Body.Close()
	require.Equal(t, http.StatusOK, early.StatusCode)
	require.Equal(t, "1", early.Header.Get("Early"))
	body := bufio.NewReader(early.Body)
	start, err := body.Peek(8)
	require.NoError(t, err)
	require.Equal(t, "start   ", string(start))
	close(finish)
	whole, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, "start,end", strings.ReplaceAll(string(whole), " ", ""))

	timely, err := client.Get("http://" + address + "/1h")
	require.NoError(t, err)
	defer timely.Body.Close()
	require.Equal(t, http.StatusConflict, timely.StatusCode)
	require.Empty(t, timely.Header.Get("Early"))
}

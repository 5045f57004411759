package main

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutKeepsFewUploadsInFlightOnASlowUplink(t *testing.T) {
	const fileCount, filesPerSecond = 60, 20
	f, files := startClientFixture(t), map[string]string{}
	for index := range fileCount {
		files[strconv.Itoa(index)] = strings.Repeat("x", 150_000)
	}
	f.writeTree("tree", files)
	var uplink sync.Mutex
	var queueLength, maxQueueLength atomic.Int64
	f.SetInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		length := queueLength.Add(1)
		defer queueLength.Add(-1)
		uplink.Lock()
		defer uplink.Unlock()
		maxQueueLength.Store(max(length, maxQueueLength.Load()))
		time.Sleep(time.Second / filesPerSecond)
		next.ServeHTTP(w, r)
	})
	f.requireSuccess("", "put", "tree")
	f.requireCounts(fileCount, fileCount)
	require.Less(t, maxQueueLength.Load(), int64(filesPerSecond*3/2))
}

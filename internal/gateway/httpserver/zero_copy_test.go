package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/socket"
	"github.com/mipic/haystore/internal/store/recordcache"
)

// ringBody is a slice of content in a record cache.
type ringBody struct{ buffer.Ref }

func (b ringBody) ReadPieces() ([][]byte, error) {
	return slices.Collect(slices.Chunk(b.Bytes[needle.HeaderSize:], needle.ChunkSize)), nil
}
func (b ringBody) Close() { b.Release() }

// startRingServer answers /N with the last N bytes of content. Each request overwrites a further part of a small ring.
func startRingServer(t *testing.T, configure func(*Options)) string {
	ring, err := recordcache.New(24 << 20)
	require.NoError(t, err)
	address := startServer(t, func(options *Options) {
		options.ZeroCopyMemory = 64 << 20
		options.Handle = func(request *fasthttp.RequestCtx) {
			length, _ := strconv.Atoi(string(request.Path()[1:]))
			record := ring.GetBuffer(needle.HeaderSize + length)
			copy(record.Bytes[needle.HeaderSize:], content[len(content)-length:])
			SetBody(request, ringBody{record}, int64(length))
		}
		configure(options)
	})
	// A connection that precedes Serve has the system's congestion control.
	first, reader := sendRequests(t, address, "", 100)
	checkResponses(t, reader, 100)
	require.NoError(t, first.Close())
	return address
}

func sendRequests(t *testing.T, address, lastHeader string, lengths ...int) (net.Conn, *bufio.Reader) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	for index, length := range lengths {
		request := "GET /" + strconv.Itoa(length) + " HTTP/1.1\r\nHost: test\r\n"
		if index == len(lengths)-1 {
			request += lastHeader
		}
		_, err = io.WriteString(conn, request+"\r\n")
		require.NoError(t, err)
	}
	return conn, bufio.NewReader(conn)
}

func checkResponses(t *testing.T, reader *bufio.Reader, lengths ...int) {
	for _, length := range lengths {
		response, err := http.ReadResponse(reader, nil)
		if !assert.NoError(t, err) {
			return
		}
		body, err := io.ReadAll(response.Body)
		assert.NoError(t, err)
		assert.NoError(t, response.Body.Close())
		assert.True(t, bytes.Equal(content[len(content)-length:], body), "body of %d bytes", length)
	}
}

// On loopback even acknowledged bytes reference the sender's pages, until the client reads them.
func TestUnreadResponsesSurviveTheReuseOfTheirMemory(t *testing.T) {
	t.Parallel()
	address := startRingServer(t, func(*Options) {})
	lengths := []int{131_073, 150_000, 100, 5_000_003, 300_007}
	_, delayed := sendRequests(t, address, "Connection: close\r\n", lengths...)
	_, err := delayed.Peek(1)
	require.NoError(t, err)
	var clients sync.WaitGroup
	for index := range 4 {
		others := slices.Repeat([]int{4_000_000 + index, 200_000 + index}, 4)
		_, reader := sendRequests(t, address, "", others...)
		clients.Go(func() { checkResponses(t, reader, others...) })
		// An abandoned download leaves bytes in its pipe.
		abandoned, abandonedReader := sendRequests(t, address, "", 6_000_000, 6_000_000)
		_, err = abandonedReader.Peek(1)
		require.NoError(t, err)
		require.NoError(t, abandoned.Close())
	}
	clients.Wait()
	checkResponses(t, delayed, lengths...)
	_, err = delayed.Peek(1)
	require.ErrorIs(t, err, io.EOF)
}

func TestClosingConnectionThatKeepsSplicedPagesIsReset(t *testing.T) {
	t.Parallel()
	if !socket.IsSpliceAllowed() || os.Getpagesize() != buffer.Alignment {
		t.Skip("this system cannot splice")
	}
	address := startRingServer(t, func(options *Options) {
		options.MaxConnections, options.Pace.StallTimeout = 1, 500*time.Millisecond
	})
	// The response exceeds the client's receive buffer, and fits into the server's send buffer.
	_, stalled := sendRequests(t, address, "Connection: close\r\n", 500_000)
	_, next := sendRequests(t, address, "", 100)
	checkResponses(t, next, 100) // waits for the only connection slot
	_, err := io.Copy(io.Discard, stalled)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

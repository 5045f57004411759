package native

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// newChunkedBody hides the length of content from net/http.
func newChunkedBody(content []byte) io.Reader { return io.MultiReader(bytes.NewReader(content)) }

func TestSizesAroundBufferAndPartBoundaries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, heldLocally)
	for _, size := range []int{0, 1, writer.MaxImageBytes, writer.MaxImageBytes + 1, manifest.PartSize, manifest.PartSize + 1, 2 * manifest.PartSize} {
		content := needletest.GenerateContent(1, size)
		for _, body := range []io.Reader{newChunkedBody(content), bytes.NewReader(content)} {
			stored := f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, body, "Content-Type", "a/b"), content)
			require.Equal(t, size > manifest.PartSize, stored.id.IsManifest)
			f.requireContent(stored)
		}
	}
}

// Failure kind 29.
func TestExpectContinueKeepsTheConnectionUsable(t *testing.T) {
	f := newFixture(t, heldLocally)
	client := f.dialGateway()
	for _, content := range []string{"", "hello", ""} {
		client.beginUpload(fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d", len(content)))
		require.Equal(t, http.StatusContinue, client.readResponse().status)
		f.requireContent(f.parseCreated(client.sendText("%s", content).readResponse(), []byte(content)))
	}
	f.requireContent(f.parseCreated(client.beginUpload("Accept: */*").readResponse(), []byte{}))
}

func TestRefusalWaitsForNoBody(t *testing.T) {
	f := newFixture(t, heldLocally)
	for _, expectation := range []string{"", "Expect: 100-continue\r\n"} {
		f.dialGateway().beginUpload(expectation+"Content-Length: 4294967297").readResponse().requireError(t, http.StatusRequestEntityTooLarge, "too_large")
		f.dialGateway().sendText("POST /v1/objects HTTP/1.1\r\nHost: test\r\n%sContent-Length: 5\r\n\r\n", expectation).
			readResponse().requireError(t, http.StatusUnauthorized, "unauthorized")
	}
}

func TestRefusedBodyIsNotParsedAsARequest(t *testing.T) {
	f := newFixture(t, withShortQueueDelay)
	const body = "GET /v1/objects/x HTTP/1.1\r\nHost: test\r\n\r\n"
	client := f.dialGateway().sendText("POST /v1/objects HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	client.readResponse().requireError(t, http.StatusUnauthorized, "unauthorized")
	_, err := client.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)

	// Shedding load keeps the connection.
	release := f.saturateCPU()
	client = f.dialGateway().beginUpload(fmt.Sprint("Content-Length: ", len(body))).sendText(body)
	client.readResponse().requireError(t, http.StatusServiceUnavailable, "overloaded")
	release()
	f.parseCreated(client.beginUpload("Content-Length: 2").sendText("12").readResponse(), []byte("12"))
}

func TestClientThatWritesBeforeReadingSeesTheRefusal(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.MaxObjectSize = 1000 }})
	const size = 16 << 20
	client := f.dialGateway().beginUpload(fmt.Sprint("Content-Length: ", size))
	_, err := client.Write(make([]byte, size))
	require.NoError(t, err)
	client.readResponse().requireError(t, http.StatusRequestEntityTooLarge, "too_large")
	require.NoError(t, client.Close())
}

// Failure kind 27.
func TestBadInputStoresNothing(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.MaxObjectSize = 10 }})
	const chunked = "Transfer-Encoding: chunked"
	for _, test := range []struct {
		lines, body string
		status      int
		code        string
	}{
		{"Content-Length: 10", "", 400, "malformed_request"},
		{"Content-Length: 10", "123456789", 400, "malformed_request"},
		{"Content-Length: -1", "", 400, "malformed_request"},
		{"Content-Length: 1\r\nContent-Length: 2", "12", 400, "malformed_request"},
		{"Content-Length: 11", "12345678901", 413, "too_large"},
		{"Transfer-Encoding: identity", "hello", 400, "malformed_request"},
		{"Transfer-Encoding: identity\r\nContent-Length: 2", "hello", 400, "malformed_request"},
		{chunked + "\r\nContent-Length: 9", "1\r\na\r\n0\r\n\r\n", 400, "malformed_request"},
		{"Content-Length: 5\r\nContent-Range: bytes 0-4/10", "hello", 400, "partial_body"},
		{chunked, "", 400, "malformed_request"},
		{chunked, "3\r\nabc", 400, "malformed_request"},
		{chunked, "3\r\nabc\r\n", 400, "malformed_request"},
		{chunked, "3\r\nabc\r\n0", 400, "malformed_request"},
		{chunked, "3\r\nabc\r\n0\r\n", 400, "malformed_request"},
		{chunked, "3\r\nabcd\r\n0\r\n\r\n", 400, "malformed_request"},
		{chunked, "zz\r\n", 400, "malformed_request"},
		{chunked, "6\r\n123456\r\n5\r\n12345\r\n0\r\n\r\n", 413, "too_large"},
		{"Content-Length: 1\r\nContent-Type: " + strings.Repeat("t", 256), "1", 400, "invalid_content_type"},
		{"Content-Length: 1\r\nContent-Type: a/\x00b", "1", 400, "malformed_request"},
		{"Content-Length: 1\r\nContent-Type: a/\rb", "1", 400, "malformed_request"},
		{"Content-Length: 1\r\nX-Padding: " + strings.Repeat("p", httpserver.MaxHeaderBytes), "1", 431, "headers_too_large"},
	} {
		client := f.dialGateway().beginUpload(test.lines).sendText("%s", test.body)
		require.NoError(t, client.CloseWrite())
		t.Logf("%.60q with body %q", test.lines, test.body)
		client.readResponse().requireError(t, test.status, test.code)
	}
	require.Zero(t, f.fakeWriter.appendCount.Load())
	f.uploadObject(10)
}

func TestContentDigest(t *testing.T) {
	f := newFixture(t, heldLocally)
	content := []byte("hello")
	format := func(algorithm string, value []byte) string {
		return algorithm + "=:" + base64.StdEncoding.EncodeToString(value) + ":"
	}
	sum256, sum512 := sha256.Sum256(content), sha512.Sum512(content)
	correct, wrong := format("sha-256", sum256[:]), format("sha-256", make([]byte, 32))
	for field, code := range map[string]string{
		correct: "", format("sha-512", sum512[:]): "", "unixsum=:AAAA:, " + correct + ";note=1": "",
		format("crc32c", binary.BigEndian.AppendUint32(nil, needle.UpdateChecksum(0, content))): "",
		wrong: "digest_mismatch", correct + ",crc32c=:AAAAAA==:": "digest_mismatch",
		"sha-256=:AAAA:": "invalid_digest", "sha-256=abc": "invalid_digest", "unixsum=:AAAA:": "invalid_digest",
	} {
		appendCount := f.fakeWriter.appendCount.Load()
		inHeader := f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), "Content-Digest", field)
		inTrailer := f.dialGateway().beginUpload("Transfer-Encoding: chunked\r\nTrailer: Content-Digest").
			sendText("5\r\nhello\r\n0\r\nContent-Digest: %s\r\n\r\n", field).readResponse()
		for _, received := range []response{inHeader, inTrailer} {
			if code == "" {
				f.requireContent(f.parseCreated(received, content))
			} else {
				received.requireError(t, http.StatusBadRequest, code)
				require.Equal(t, appendCount, f.fakeWriter.appendCount.Load())
			}
		}
	}
}

func TestOtherDigestHeaders(t *testing.T) {
	f := newFixture(t, heldLocally)
	content, encode := []byte("hello"), base64.StdEncoding.EncodeToString
	sum256, sumMD5 := sha256.Sum256(content), md5.Sum(content)
	for name, value := range map[string]string{
		"Repr-Digest": "sha-256=:" + encode(sum256[:]) + ":", "Digest": "SHA-256=" + encode(sum256[:]), "Content-MD5": encode(sumMD5[:]),
	} {
		f.parseCreated(f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), name, value), content)
		f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("other"), name, value).requireError(t, http.StatusBadRequest, "digest_mismatch")
		f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), name, "x").requireError(t, http.StatusBadRequest, "invalid_digest")
		f.dialGateway().beginUpload("Transfer-Encoding: chunked\r\nTrailer: "+name).sendText("5\r\nother\r\n0\r\n%s: %s\r\n\r\n", name, value).
			readResponse().requireError(t, http.StatusBadRequest, "digest_mismatch")
	}
}

func TestUploadIsDiscardedOnlyIfItsClientIsGone(t *testing.T) {
	f := newFixture(t, heldLocally)
	f.fakeWriter.pause.setClosed(true)
	var clients [3]*rawClient
	for index := range clients {
		clients[index] = f.dialGateway().beginUpload("Content-Length: 2").sendText("12")
		waittest.WaitUntil(t, "the append has begun", func() bool { return f.fakeWriter.appendCount.Load() > int64(index) })
	}
	halfClosed, closed, reset := clients[0], clients[1], clients[2]
	require.NoError(t, errors.Join(halfClosed.CloseWrite(), closed.Close(), reset.SetLinger(0), reset.Close()))
	f.fakeWriter.pause.setClosed(false)
	kept := f.parseCreated(halfClosed.readResponse(), []byte("12"))
	f.waitForTombstones(1, 2)
	f.stopGateway()
	require.False(t, f.directories[0].tombstones.hasNeedle(kept.id.Needle))
}

func TestFailedLargeUploadDiscardsItsParts(t *testing.T) {
	t.Parallel()
	content := make([]byte, 2*manifest.PartSize+1)
	for name, test := range map[string]struct {
		failingAppend int64
		headers       []string
		status        int
	}{
		"part fails":     {failingAppend: 2, status: 503},
		"manifest fails": {failingAppend: 4, status: 503},
		"wrong digest":   {headers: []string{"Content-Digest", "crc32c=:AAAAAA==:"}, status: 400},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, heldLocally)
			f.fakeWriter.failingAppend.Store(test.failingAppend)
			require.Equal(t, test.status, f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(content), test.headers...).status)
			var parts []cluster.NeedleKey
			for key := range f.stores[0].records.Range {
				parts = append(parts, key.(cluster.NeedleKey))
			}
			require.NotEmpty(t, parts)
			waittest.WaitUntil(t, "every stored part has a tombstone", func() bool {
				return !slices.ContainsFunc(parts, func(key cluster.NeedleKey) bool { return !f.directories[0].tombstones.hasNeedle(key) })
			})
		})
	}
}

// Failure kind 26.
func TestSlowClientsTimeOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) {
		config.StallTimeout, config.HeaderTimeout = units.Duration(500*time.Millisecond), units.Duration(500*time.Millisecond)
	}})
	unused := f.dialGateway()
	inHeaders := f.dialGateway().sendText("POST /v1/objects HTTP/1.1\r\nHost: te")
	beforeBody := f.dialGateway().beginUpload("Content-Length: 100")
	inBody := f.dialGateway().beginUpload("Content-Length: 100").sendText("12345")
	betweenChunks := f.dialGateway().beginUpload("Transfer-Encoding: chunked").sendText("1\r\na\r\n")
	trickling := f.dialGateway().beginUpload("Content-Length: 100000")
	go func() {
		for _, err := trickling.Write([]byte{0}); err == nil; _, err = trickling.Write([]byte{0}) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	for index, client := range []*rawClient{inHeaders, beforeBody, inBody, betweenChunks, trickling} {
		t.Log("client", index)
		client.readResponse().requireError(t, http.StatusRequestTimeout, "request_timeout")
	}
	_, err := unused.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF, "a connection without a request gets no response")
	require.Zero(t, f.fakeWriter.appendCount.Load())
}

// waitForLinkProbes waits until the prober has its connection. A handshake that outlasts the first polls causes an outage.
func (f *fixture) waitForLinkProbes() {
	initialCount := f.remoteStore.pingCount.Load()
	waittest.WaitUntil(f.t, "the other site answers probes", func() bool { return f.CheckLink() == nil && f.remoteStore.pingCount.Load() >= initialCount+2 })
}

// Promise P4.
func TestLinkOutageRefusesChangesAndKeepsReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{cutsLink: true})
	f.waitForLinkProbes()
	stored := f.uploadObject(1000)
	inProgress := f.dialGateway().beginUpload("Content-Length: 1000").sendText("12345")
	betweenChunks := f.dialGateway().beginUpload("Transfer-Encoding: chunked").sendText("1\r\na")
	beforeBody := f.dialGateway().beginUpload("Content-Length: 1000")
	f.remoteStore.pause.setClosed(true)
	beforeBody.readResponse().requireError(t, http.StatusServiceUnavailable, "link_down")
	inProgress.readResponse().requireError(t, http.StatusServiceUnavailable, "link_down")
	betweenChunks.readResponse().requireError(t, http.StatusServiceUnavailable, "link_down")

	f.sendWithToken(http.MethodPost, objectsPath, bytes.NewReader(make([]byte, 8<<20))).requireError(t, http.StatusServiceUnavailable, "link_down")
	f.sendWithToken(http.MethodDelete, stored.path, nil).requireError(t, http.StatusServiceUnavailable, "link_down")
	f.requireContent(stored)
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())

	f.remoteStore.pause.setClosed(false)
	waittest.WaitUntil(t, "the link is up", func() bool { return f.Link.GetOutage() == nil })
	f.uploadObject(1000)
}

func TestDelete(t *testing.T) {
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(1000)
	directory := f.directories[0]
	directory.withLock(func() { directory.deleteFailure = errcode.Errorf(errcode.Overloaded, "throttled") })
	f.sendWithToken(http.MethodDelete, stored.path, nil).requireError(t, http.StatusTooManyRequests, "throttled")
	f.requireContent(stored)

	directory.withLock(func() { directory.deleteFailure = nil })
	for range 2 {
		require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil).status)
		f.getObject(stored).requireError(t, http.StatusNotFound, "not_found") // although no store has the tombstone yet
	}
	directory.withLock(func() { require.Len(t, directory.deleteBatches, 2, "a repeat is committed too") })
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.ShutdownTimeout = units.Duration(2 * time.Second) }})
	f.fakeWriter.pause.setClosed(true)
	finishing := f.dialGateway().beginUpload("Content-Length: 2").sendText("12")
	f.dialGateway().beginUpload("Content-Length: 2").sendText("1") // never completes
	waittest.WaitUntil(t, "both uploads have begun", func() bool {
		return f.fakeWriter.appendCount.Load() == 1 && f.getUsed("image_upload_memory") > 32<<10
	})
	time.AfterFunc(100*time.Millisecond, func() { f.fakeWriter.pause.setClosed(false) })
	f.stopGateway()
	f.parseCreated(finishing.readResponse(), []byte("12"))
}

package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// checkUnusualHTTP sends valid requests that common clients do not, all on one connection: first as one pipelined
// write, and then byte by byte.
func checkUnusualHTTP(t *testing.T, c *harness.Cluster) {
	const content = "0123456789"
	a := getApplication(c)
	path := a.uploadContent(t, `multipart/mixed; boundary="a b"`, []byte(content))
	formatRequest := func(method, target, headerLines, body string) string {
		return fmt.Sprintf("%s %s HTTP/1.1\r\nhost: test\r\nauthorization: bearer %s\r\n%s\r\n%s", method, target, a.token, headerLines, body)
	}
	exchanges := []struct {
		request  string
		status   int
		bodyPart string
	}{
		{"GET " + path + " HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", 200, content},
		{formatRequest("HEAD", path, "Range: bytes=1-2\r\n", ""), 200, ""},
		{formatRequest("HEAD", "/v1/objects/never-issued", "", ""), 404, ""},
		{formatRequest("GET", "http://test"+path+".tar.gz?w=1&x=%zz", "", ""), 200, content},
		{"\r\n" + formatRequest("GET", strings.Replace(path, "-", "%2D", 1), "", ""), 200, content},
		{formatRequest("GET", path, "Content-Length: 3\r\n", "abc"), 200, content},
		{formatRequest("GET", path, "Range: bytes=0-1,4-5\r\n", ""), 200, content},
		{formatRequest("GET", path, "Range: BYTES=40-50, 7-99999999999999999999\r\n", ""), 206, "789"},
		{formatRequest("GET", path, "If-None-Match: \"other\"\r\nIf-None-Match: W/\"280c069e-a\"\r\n", ""), 304, ""},
		{formatRequest("POST", "/v1/objects?source=test", "", ""), 201, `"size":0`},
		{formatRequest("POST", "/v1/objects", "Expect: 100-Continue\r\nContent-Length: 10\r\n", content), 201, "280c069e-a"},
		{formatRequest("POST", "/v1/objects", "Transfer-Encoding: Chunked\r\n", "5;a=b\r\n01234\r\n0005\r\n56789\r\n0\r\nX-Trailer: 1\r\n\r\n"), 201, "280c069e-a"},
		{formatRequest("DELETE", path, "If-Match: \"other\"\r\n", ""), 412, "precondition_failed"},
		{formatRequest("DELETE", path, "If-None-Match: *\r\n", ""), 412, "precondition_failed"},
		{formatRequest("PUT", path, "Content-Length: 3\r\n", "abc"), 405, "method_not_allowed"},
		{"GET " + path + " HTTP/1.0\r\n\r\n", 200, content},
	}
	var requests strings.Builder
	for _, exchange := range exchanges {
		requests.WriteString(exchange.request)
	}
	for _, writeSize := range []int{requests.Len(), 1} {
		connection := openConnection(c, c.Sites[0].Nodes[0])
		defer connection.Close()
		for remaining := requests.String(); remaining != ""; remaining = remaining[writeSize:] {
			_, err := io.WriteString(connection, remaining[:writeSize])
			require.NoError(t, err)
		}
		reader := bufio.NewReader(connection)
		for _, exchange := range exchanges {
			status, body := readFinalResponse(t, reader, strings.Fields(exchange.request)[0])
			require.Equal(t, exchange.status, status, "%q: %s", exchange.request, body)
			require.Contains(t, body, exchange.bodyPart, exchange.request)
		}
		_, err := reader.ReadByte()
		require.ErrorIs(t, err, io.EOF, "HTTP/1.0 without keep-alive ends the connection")
	}
}

// readFinalResponse skips 100 Continue.
func readFinalResponse(t *testing.T, reader *bufio.Reader, method string) (status int, body string) {
	response, err := http.ReadResponse(reader, &http.Request{Method: method})
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusContinue {
		return readFinalResponse(t, reader, method)
	}
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

// A gateway that resumes from a pause finds its timeouts expired, although its clients were prompt.
func TestPausedGatewayDoesNotTimeOutItsClients(t *testing.T) {
	const timeout = 3 * time.Second
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2, Settings: []string{
		"gateway.header_timeout=" + timeout.String(), "gateway.stall_timeout=" + timeout.String(),
	}})
	node := c.Sites[0].Nodes[0]
	request := formatUploadHeader(c, "Content-Length: 10") + "0123456789"
	// The poller and the timers race at the resume, so each case has several connections.
	splitOffsets := slices.Repeat([]int{10, len(request) - 5}, 8)
	var connections []*net.TCPConn
	for _, offset := range splitOffsets {
		connection := openConnection(c, node)
		defer connection.Close()
		_, err := io.WriteString(connection, request[:offset])
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	time.Sleep(timeout / 10) // the gateway reads the beginnings
	require.NoError(t, c.SignalProcess(node.Name, syscall.SIGSTOP))
	time.Sleep(timeout)
	for index, connection := range connections {
		_, err := io.WriteString(connection, request[splitOffsets[index]:])
		require.NoError(t, err)
	}
	require.NoError(t, c.SignalProcess(node.Name, syscall.SIGCONT))
	for _, connection := range connections {
		status, body := readFinalResponse(t, bufio.NewReader(connection), http.MethodPost)
		require.Contains(t, []int{http.StatusCreated, http.StatusServiceUnavailable}, status, body)
	}
}

package harness

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

// RegisterSet is idempotency keys and signed paths that have their objects, and half-finished tus uploads.
type RegisterSet struct {
	cluster *Cluster
	// locations has the Location of the object of each path and key.
	locations map[[2]string]string
	uploads   []string
}

// CreateRegisters uses count registers of each kind at the gateway with url.
func (c *Cluster) CreateRegisters(url string, count int) *RegisterSet {
	s := &RegisterSet{cluster: c, locations: map[[2]string]string{}}
	for range count {
		path := strings.TrimSpace(c.GetShell().RunCommand("sign", "upload", "--max-size", "100", "--ttl", "1h"))
		for _, slot := range [][2]string{{path, "unused"}, {"/v1/objects", rand.Text()}} {
			s.locations[slot] = s.postObject(url, slot)
		}
		s.AddTusUpload(url)
	}
	return s
}

// AddTusUpload adds a half-finished upload to the set.
func (s *RegisterSet) AddTusUpload(url string) {
	upload := s.sendRequest(http.MethodPost, url+"/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", "10").Get("Location")
	s.sendRequest(http.MethodPatch, url+upload, "chunk", "Tus-Resumable", "1.0.0", "Upload-Offset", "0", "Content-Type", "application/offset+octet-stream")
	s.uploads = append(s.uploads, upload)
}

// RequireUnchanged checks each register at the gateway with url.
func (s *RegisterSet) RequireUnchanged(url string) {
	s.cluster.T.Helper()
	s.RequireSlotsUnchanged(url)
	for _, upload := range s.uploads {
		require.Equal(s.cluster.T, "5", s.sendRequest(http.MethodHead, url+upload, "", "Tus-Resumable", "1.0.0").Get("Upload-Offset"))
	}
}

// RequireSlotsUnchanged is RequireUnchanged for the keys and signed paths.
func (s *RegisterSet) RequireSlotsUnchanged(url string) {
	s.cluster.T.Helper()
	for slot, expected := range s.locations {
		require.Equal(s.cluster.T, expected, s.postObject(url, slot), "repeat of %q", slot)
	}
}

func (s *RegisterSet) postObject(url string, slot [2]string) (location string) {
	return s.sendRequest(http.MethodPost, url+slot[0], "content", "Idempotency-Key", slot[1]).Get("Location")
}

// sendRequest repeats sendAttempt while it gets 503.
func (s *RegisterSet) sendRequest(method, url, body string, headers ...string) (header http.Header) {
	WaitUntil(s.cluster.T, method+" "+url+" succeeds", func() error {
		var status int
		if status, header = s.sendAttempt(method, url, body, headers...); status == http.StatusServiceUnavailable {
			return errors.New(http.StatusText(status))
		}
		require.Less(s.cluster.T, status, http.StatusMultipleChoices, "%s %s", method, url)
		return nil
	})
	return header
}

// sendAttempt takes headers as alternating names and values.
func (s *RegisterSet) sendAttempt(method, url, body string, headers ...string) (status int, _ http.Header) {
	t := s.cluster.T
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for pair := range slices.Chunk(append(headers, "Authorization", "Bearer "+s.cluster.GetDescription().Token), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Close = true // the gateway may restart before the next request
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header
}

// WaitForRegisterHolders waits until count nodes of site hold its registers, and no transfer among them is pending.
func (c *Cluster) WaitForRegisterHolders(site cluster.Site, count int) {
	expected := regexp.MustCompile(fmt.Sprintf(`(?s)\nhaystore_register_epochs\S* 1\n.*\nhaystore_register_members\S* %d\n`, count))
	WaitUntil(c.T, "the registers' layout has settled", func() error {
		url := c.Sites[site].Nodes[0].URL
		connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil { // the node may still be starting
			return err
		}
		_ = connection.Close()
		if !expected.Match(c.FetchAsAdmin(url + "/metrics")) {
			return fmt.Errorf("the metrics do not match %s", expected)
		}
		return nil
	})
}

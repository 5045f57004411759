package interfaces

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

func checkS3Takedown(t *testing.T, f *s3Fixture) {
	const name = "s3://takedown/videos/1.mp4"
	etag := f.putText("videos/1.mp4", "text")
	takeDownUntil := func(expectedText string) {
		harness.WaitUntil(t, "the takedown prints "+expectedText, func() error {
			if output, err := f.cluster.GetShell().TryCommand("admin", "takedown", name); !strings.Contains(output, name+expectedText) {
				return fmt.Errorf("output is %q: %w", output, err)
			}
			return nil
		})
	}
	f.cluster.SetLinkCut([2]bool{true, true})
	takeDownUntil(",pending,deleted in each site")
	for _, f.urls[1] = range f.urls {
		harness.WaitUntil(t, "the key is not found", func() error {
			if response := f.sendSigned("GET", "/videos/1.mp4", ""); !strings.Contains(response.body, "<Code>NoSuchKey</Code>") {
				return fmt.Errorf("status is %d", response.status)
			}
			return nil
		})
		require.Equal(t, 404, f.sendSigned("HEAD", "/videos/1.mp4", "").status)
		for _, header := range [][]string{{"If-None-Match", etag}, {"If-Match", `"other"`}, {"Range", "bytes=99-"}} {
			f.sendSigned("GET", "/videos/1.mp4", "", header...).requireResult(404, "NoSuchKey")
		}
		f.sendSigned("GET", "/videos/1.mp4?partNumber=2", "").requireResult(404, "NoSuchKey")
	}
	listing := f.sendSigned("GET", "?list-type=2", "")
	require.Equal(t, 200, listing.status)
	knownbug.ExpectFailure(t, "listing-shows-taken-down-key", func(t require.TestingT) { require.NotContains(t, listing.body, "videos/1.mp4") })
	f.cluster.SetLinkCut([2]bool{})
	takeDownUntil(",never_issued,") // follows the run that deletes the key
	require.Equal(t, 404, f.sendSigned("HEAD", "/videos/1.mp4", "").status)
	require.Contains(t, f.sendSigned("GET", "?list-type=2", "").body, "<KeyCount>0</KeyCount>")
}

package outcomes

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// countingReader counts the scans of the state.
type countingReader struct {
	pebble.Reader
	scanCount int
}

func (r *countingReader) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	r.scanCount++
	return r.Reader.NewIter(options)
}

func TestReportReadsTheTombstonesOfAVolumeOnce(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		reader := &countingReader{Reader: f.local.Reader}
		f.local.Reader = reader
		var failed []cluster.Sequence
		for sequence := range cluster.Sequence(1000) {
			failed = append(failed, sequence)
		}
		f.sendReport(1000, metadata.UploadOrigin{}, failed...)
		require.Less(t, reader.scanCount, 100)
	})
}

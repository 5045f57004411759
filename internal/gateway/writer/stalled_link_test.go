package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/transport/sitelink"
)

func TestUndeliveredAppendFailsOnceDataIsStalled(t *testing.T) {
	runWithWriter(t, func(t *testing.T, f *fixture) {
		f.transferTime, f.isLinkStuck = 2*progressTimeout, true
		time.AfterFunc(progressTimeout/2, func() { f.runLocked(func() { f.outage = sitelink.ErrDataStalled }) })
		start := time.Now()
		_, err := f.tryAppend(1)
		require.Same(t, sitelink.ErrDataStalled, err)
		require.Less(t, time.Since(start), progressTimeout/2+time.Second)
	})
}

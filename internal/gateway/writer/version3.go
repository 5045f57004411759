package writer

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

// RecordClusterVersion takes a committed version. Before version 4, needles have no attributes.
func (w *Writer) RecordClusterVersion(version cluster.Version) {
	if version >= cluster.Version4 {
		w.hasVersion4.Store(true)
	}
}

// discardUnnamedAttempts deletes the earlier attempts of a needle that cannot name them.
func (w *Writer) discardUnnamedAttempts(ctx context.Context, kind needle.Kind, earlier []cluster.NeedleKey) error {
	defer requesttrace.RecordStage(ctx, time.Now(), func() string { return "discard duplicate needles" })
	// The orphan file is lost with its gateway. Only a part is then found again, by the collector.
	if kind != needle.KindPart {
		return w.options.Deletion.CommitDiscards(ctx, earlier...)
	}
	w.options.Deletion.DiscardNeedlesDurably(ctx, earlier...)
	return nil
}

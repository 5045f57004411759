package consensus

import (
	"context"
	"sync/atomic"
)

// indexProgress is an index for which any goroutine can wait. setIndex precedes all other calls, and is not concurrent with itself.
type indexProgress struct {
	latest atomic.Pointer[publishedIndex]
}

type publishedIndex struct {
	index      uint64
	superseded chan struct{}
}

func (p *indexProgress) getIndex() uint64 { return p.latest.Load().index }

func (p *indexProgress) setIndex(index uint64) {
	previous := p.latest.Load()
	if previous != nil && previous.index == index {
		return
	}
	if p.latest.Store(&publishedIndex{index: index, superseded: make(chan struct{})}); previous != nil {
		close(previous.superseded)
	}
}

// awaitIndex returns once progress has reached index.
func (g *Group) awaitIndex(ctx context.Context, progress *indexProgress, index uint64) error {
	for latest := progress.latest.Load(); latest.index < index; latest = progress.latest.Load() {
		if err := g.awaitClose(ctx, latest.superseded); err != nil {
			return err
		}
	}
	return nil
}

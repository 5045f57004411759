package directory

import (
	"cmp"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// siteConditionCache lets heartbeats share a recent evaluation. Only the one that refreshes it blocks.
type siteConditionCache struct {
	mutex        sync.Mutex
	condition    protocol.SiteCondition
	evaluatedAt  time.Time
	isEvaluating bool
}

func (l *leader) getSiteCondition() protocol.SiteCondition {
	cache := &l.siteCondition
	cache.mutex.Lock()
	condition := cache.condition
	isDue := !cache.isEvaluating && time.Since(cache.evaluatedAt) >= protocol.HeartbeatInterval/4
	cache.isEvaluating = cache.isEvaluating || isDue
	cache.mutex.Unlock()
	if !isDue {
		return condition
	}
	defer func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.condition, cache.evaluatedAt, cache.isEvaluating = condition, time.Now(), false
	}()
	condition.UploadProblem = l.getUploadProblem()
	if unreadableCount, isKnown := l.EstimateUnreadableCount(); isKnown {
		counts := l.state.GetMeta().VolumeCounts
		condition.UnreadableShare = float32(unreadableCount) / float32(max(counts[state.Unsealed]+counts[state.Replicated]+counts[state.Striped], 1))
	}
	return condition
}

func (l *leader) getUploadProblem() string {
	if err := cmp.Or(l.checkVersionGate(protocol.AllocateVolume.Name), l.checkWritable(), l.CheckUploads()); err != nil {
		return err.Error()
	}
	return ""
}

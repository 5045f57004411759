package directory

import (
	"cmp"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// siteConditionCache lets all heartbeats of a moment share one evaluation.
type siteConditionCache struct {
	mutex       sync.Mutex
	condition   rpc.SiteCondition
	evaluatedAt time.Time
}

func (l *leader) getSiteCondition() rpc.SiteCondition {
	cache := &l.siteCondition
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.evaluatedAt) < rpc.HeartbeatInterval/4 {
		return cache.condition
	}
	cache.evaluatedAt, cache.condition.UploadProblem = time.Now(), l.getUploadProblem()
	if unreadableCount, isKnown := l.EstimateUnreadableCount(); isKnown {
		counts := l.state.GetMeta().VolumeCounts
		cache.condition.UnreadableShare = float32(unreadableCount) / float32(max(counts[state.Unsealed]+counts[state.Replicated]+counts[state.Striped], 1))
	}
	return cache.condition
}

func (l *leader) getUploadProblem() string {
	if err := cmp.Or(l.checkVersionGate(rpc.AllocateVolume.Name), l.checkWritable(), l.CheckUploads()); err != nil {
		return err.Error()
	}
	return ""
}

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
	// placementErr is the last result of CheckUploads, which has failed since placementFailedAt.
	placementErr      error
	placementFailedAt time.Time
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
	var placementErr error
	defer func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.placementErr == nil {
			cache.placementFailedAt = time.Now()
		}
		cache.placementErr = placementErr
		cache.condition, cache.evaluatedAt, cache.isEvaluating = condition, time.Now(), false
	}()
	placementErr = l.CheckUploads()
	condition.UploadProblem = cmp.Or(l.getUploadProblem(), l.sender.GetPeerPlacementProblem())
	condition.IsIncomplete = l.generations.IsIncomplete()
	if unreadableCount, isKnown := l.EstimateUnreadableCount(); isKnown {
		counts := l.state.GetMeta().VolumeCounts
		condition.UnreadableShare = float32(unreadableCount) / float32(max(counts[state.Unsealed]+counts[state.Replicated]+counts[state.Striped], 1))
	}
	return condition
}

func (l *leader) getUploadProblem() string {
	if err := cmp.Or(l.checkVersionGate(protocol.AllocateVolume.Name), l.checkWritable(), l.generations.CheckNewVolumes(), l.CheckUploads()); err != nil {
		return err.Error()
	}
	return ""
}

// getLastingPlacementProblem omits a problem that may only mean that a new leader lacks heartbeats.
func (l *leader) getLastingPlacementProblem() string {
	l.getSiteCondition()
	cache := &l.siteCondition
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.placementErr == nil || time.Since(cache.placementFailedAt) < 2*maxSilence {
		return ""
	}
	return cache.placementErr.Error()
}

package substitution

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// indexedPeriod exceeds the lifetime of an idempotency key. An index covers that period before its creation, and is kept for as long.
	indexedPeriod = 80 * time.Minute
	// scanMargin covers the duration of an append, and the error of the clock that dated a seal.
	scanMargin = 10 * time.Minute
	// maxIndexedRegisters takes 1 GiB.
	maxIndexedRegisters = 1 << 27
	// maxCheckRate leaves most of the leader to its other calls.
	maxCheckRate       = 10_000
	maxConcurrentScans = 512
	scanCallTimeout    = 30 * time.Second
	// indexWaitTimeout is how long after its start a check waits for the index.
	indexWaitTimeout = 2 * time.Second
)

var errIncompleteVolume = errors.New("a needle of the volume is purged, corrupt or beyond the limit of the index")

// LostRegisters tells, for one term, which registers of the replaced other site had an object: each needle names its register.
type LostRegisters struct {
	*Member
	term    context.Context
	limiter *rate.Limiter

	mutex sync.Mutex
	index *registerIndex
}

// registerIndex has every register that took an object from completeUnix on. It is read-only once done is closed.
type registerIndex struct {
	startedAt time.Time
	done      chan struct{}

	mutex        sync.Mutex
	prefixes     []uint64
	completeUnix int64
}

// NewLostRegisters reads nothing before the first check.
func NewLostRegisters(term context.Context, member *Member) *LostRegisters {
	return &LostRegisters{Member: member, term: term, limiter: rate.NewLimiter(maxCheckRate, maxCheckRate)}
}

// CheckRegister serves protocol.CheckLostRegister.
func (r *LostRegisters) CheckRegister(register protocol.LostRegister) (isUnused bool) {
	meta, err := r.State.GetUsableMeta()
	peer, sinceUnix := r.getPeerDeployment(), r.State.GetSiteTime().Add(-indexedPeriod).Unix()
	// The volumes of the replaced site are sealed once the substitute is active. A later directory may have lost later registers.
	if err != nil || !peer.IsActive || peer.HasSkippedVolumes || peer.FirstDirectory != meta.Peer || register.FirstUseUnix < sinceUnix || !r.limiter.Allow() {
		return false
	}
	index := r.getIndex(sinceUnix)
	if remaining := indexWaitTimeout - time.Since(index.startedAt); remaining > 0 {
		select {
		case <-index.done:
		case <-time.After(remaining):
		}
	}
	select {
	case <-index.done:
		_, isUsed := slices.BinarySearch(index.prefixes, protocol.GetRegisterPrefix(register.Key))
		return !isUsed && register.FirstUseUnix >= index.completeUnix
	default:
		return false
	}
}

func (r *LostRegisters) getIndex(sinceUnix int64) *registerIndex {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.index == nil {
		r.index = &registerIndex{startedAt: time.Now(), done: make(chan struct{}), completeUnix: sinceUnix}
		go r.maintainIndex(r.index)
	}
	return r.index
}

// maintainIndex builds index, and releases it after indexedPeriod or a failure.
func (r *LostRegisters) maintainIndex(index *registerIndex) {
	if err := r.buildIndex(index); err == nil {
		slices.Sort(index.prefixes)
		close(index.done)
		r.Logger.Info("indexed the used registers of the replaced site", "register_count", len(index.prefixes), "complete_since", time.Unix(index.completeUnix, 0))
		wakeup.Sleep(r.term, indexedPeriod)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.index = nil
}

func (r *LostRegisters) buildIndex(index *registerIndex) (err error) {
	var scans errgroup.Group
	scans.SetLimit(maxConcurrentScans)
	sinceUnix := index.completeUnix - int64(scanMargin.Seconds())
	for start, hasMore := cluster.VolumeID(0), true; hasMore && err == nil && r.term.Err() == nil; {
		var recent []*state.Volume
		err = r.State.View(func(view state.View) error {
			ids, err := view.ListKnownVolumeIDs(start, maxCheckedVolumes)
			hasMore = len(ids) == maxCheckedVolumes
			for _, id := range ids {
				volume, err := view.GetVolume(id)
				if start = id + 1; err != nil {
					return err
				} else if volume.Sealed && r.State.GetMeta().CorrectBackdating(volume.SealedUnix) >= sinceUnix {
					recent = append(recent, volume)
				}
			}
			return err
		})
		for _, volume := range recent {
			scans.Go(func() error { return r.indexVolume(index, volume, sinceUnix) })
		}
	}
	return errors.Join(err, scans.Wait(), r.term.Err())
}

// indexVolume retries until a holder has answered, or the term ends.
func (r *LostRegisters) indexVolume(index *registerIndex, volume *state.Volume, sinceUnix int64) error {
	request := protocol.UsedRegistersRequest{Volume: volume.VolumeSyncRecord, End: cluster.MaxNeedleCount, Site: r.PeerDirectory.Site, SinceUnix: sinceUnix}
	for failureCount := 0; request.End > 0 && r.term.Err() == nil; {
		page, err := r.readPage(request, failureCount)
		if err == nil {
			request.End, err = page.NextEnd, index.addPage(page)
		}
		if errors.Is(err, errIncompleteVolume) {
			index.raiseCompleteUnix(r.State.GetMeta().CorrectBackdating(volume.SealedUnix) + int64(protocol.ClockTolerance.Seconds()))
			break
		} else if err != nil {
			failureCount++
			wakeup.Sleep(r.term, stepInterval)
		}
	}
	return r.term.Err()
}

// readPage calls another holder after each failure.
func (r *LostRegisters) readPage(request protocol.UsedRegistersRequest, failureCount int) (page protocol.UsedRegisters, _ error) {
	volume, err := r.State.GetVolume(request.Volume.Volume.ID)
	switch {
	case err != nil:
		return page, err
	case !volume.IsLengthConfirmed():
		return page, errors.New("the volume's length is unconfirmed")
	case volume.FinalLength == 0:
		return page, nil
	case volume.Empty || volume.Volume.StoredWriter == 0: // needles of cluster version 3 name no register
		return page, errIncompleteVolume
	}
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, source := range topology.DescribeVolume(volume.Volume.ListWriteReplicas(r.Directory.Site), volume).Sources {
			request.Holders = append(request.Holders, source.Endpoint)
		}
	})
	if len(request.Holders) == 0 {
		return page, errors.New("no node has a shard of the volume")
	}
	request.Volume, request.End = volume.VolumeSyncRecord, min(request.End, volume.FinalLength)
	ctx, cancel := context.WithTimeout(r.term, scanCallTimeout)
	defer cancel()
	return rpc.Call(ctx, r.Directory.Client, request.Holders[failureCount%len(request.Holders)], protocol.ListUsedRegisters, request)
}

func (i *registerIndex) addPage(page protocol.UsedRegisters) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if page.IsIncomplete || len(i.prefixes)+len(page.Prefixes) > maxIndexedRegisters {
		return errIncompleteVolume
	}
	i.prefixes = append(i.prefixes, page.Prefixes...)
	return nil
}

func (i *registerIndex) raiseCompleteUnix(completeUnix int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.completeUnix = max(i.completeUnix, completeUnix)
}

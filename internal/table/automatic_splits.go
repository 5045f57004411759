package table

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
)

const (
	sizeCheckInterval = time.Second
	// sizeSampleRows estimate the size of a row.
	sizeSampleRows = 1000
	// maxCompressionRatio exceeds that of the database's blocks. It saves a small range the sampling.
	maxCompressionRatio = 32
	// A range splits by load after two consecutive windows of loadWindow.
	loadWindow = 10 * time.Second
	// A write costs a site's group about as much CPU time as four lookups.
	lookupCost, writeCost = 1, 4
	// One key is kept for each sampledCost, up to the last maxSampleCount.
	sampledCost    = 16
	maxSampleCount = 512
	// minSideShare is the least share of the load that a split has to leave on each side, as its inverse.
	minSideShare = 5
)

// loadSampler measures the requests of one replica.
type loadSampler struct {
	cost  atomic.Int64
	mutex sync.Mutex
	keys  [][]byte
}

func (s *loadSampler) recordRequest(key []byte, cost int64) {
	if total := s.cost.Add(cost); total%sampledCost < cost {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.keys) < maxSampleCount {
			s.keys = append(s.keys, key)
		} else {
			s.keys[total/sampledCost%maxSampleCount] = key
		}
	}
}

// takeWindow returns the cost since the last call, and its sample in ascending order.
func (s *loadSampler) takeWindow() (cost int64, keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.keys = s.keys, nil
	slices.SortFunc(keys, bytes.Compare)
	return s.cost.Swap(0), keys
}

// runAutomaticSplits splits by size only in site a, since both sites would otherwise choose a key at the same time.
func (l *leader) runAutomaticSplits() {
	config := l.options.Config
	if config.RangeSize == 0 && config.RangeLoad == 0 {
		return
	}
	var previousKeys [][]byte
	l.load.takeWindow()
	for windowStart, checkedAt := time.Now(), (time.Time{}); l.lifetime.Err() == nil; wakeup.Sleep(l.lifetime, sizeCheckInterval) {
		var key []byte
		if elapsed := time.Since(windowStart); elapsed >= loadWindow {
			cost, keys := l.load.takeWindow()
			if config.RangeLoad == 0 || float64(cost) < float64(config.RangeLoad)*elapsed.Seconds() {
				keys = nil
			}
			key, previousKeys, windowStart = selectKeyByLoad(previousKeys, keys), keys, time.Now()
		}
		if !l.canSplitAutomatically() {
			continue
		}
		var err error
		if startedAt := time.Now(); key == nil && config.RangeSize > 0 && l.options.Endpoint.Site == cluster.SiteA && startedAt.After(checkedAt) {
			key, err = l.selectKeyBySize()
			checkedAt = time.Now().Add(10 * time.Since(startedAt)) // a scan that finds no key takes at most a tenth of the time
		}
		if protocol.CheckSplitKey(key) == nil && l.bounds.CanSplitAt(key) && l.canSplitAutomatically() {
			if err = l.awaitMinEpochAge(l.lifetime); err == nil {
				err = l.requestSplit(l.lifetime, key)
			}
		}
		if err != nil && l.lifetime.Err() == nil {
			l.options.Logger.Warn("cannot split the range", "error", err)
		}
	}
}

// canSplitAutomatically requires all members, without which the upper half would wait for its first election.
func (l *leader) canSplitAutomatically() bool {
	meta, link := l.machine.GetMeta(), l.sender.GetStatus()
	return l.GetClusterVersion() >= cluster.Version6 && !meta.NeedsRecount && link.IsUp() && link.ConfirmedBy.History != 0 && l.checkHistory(meta) == nil &&
		!slices.ContainsFunc(l.group.GetStatus().Members, func(member consensus.MemberStatus) bool { return !member.Voter || !member.Live })
}

// selectKeyByLoad returns the median of previous if it also divides current. It thus returns nil for one hot key, and for
// keys that ascend with time, whose load no split would spread.
func selectKeyByLoad(previous, current [][]byte) []byte {
	if len(previous) < 2 {
		return nil
	}
	key := findSeparator(previous[len(previous)/2-1], previous[len(previous)/2])
	lowerCount, _ := slices.BinarySearchFunc(current, key, bytes.Compare)
	if len(current) == 0 || min(lowerCount, len(current)-lowerCount)*minSideShare < len(current) {
		return nil
	}
	return key
}

// selectKeyBySize returns nil while the rows are smaller than Config.RangeSize. The size on disk would include the Raft
// log, and the other half of the last split.
func (l *leader) selectKeyBySize() (key []byte, err error) {
	objects, rangeBytes := []byte{protocol.ObjectRowPrefix}, int64(l.options.Config.RangeSize)
	if l.storedBytes.Load() < rangeBytes/maxCompressionRatio {
		return nil, nil
	}
	err = l.viewState(func(view state.View) error {
		var sampledBytes, sampledCount int64
		meta, metaErr := view.GetMeta()
		err := view.VisitRowSizes(l.lifetime, objects, func(_ []byte, byteCount int) bool {
			sampledBytes, sampledCount = sampledBytes+int64(byteCount), sampledCount+1
			return sampledCount < sizeSampleRows
		})
		if err = cmp.Or(metaErr, err); err != nil || sampledCount < 2 || meta.RowCount*(sampledBytes/sampledCount) < rangeBytes {
			return err
		}
		var totalBytes, lowerBytes int64
		if err := view.VisitRowSizes(l.lifetime, objects, func(_ []byte, byteCount int) bool {
			totalBytes += int64(byteCount)
			return true
		}); err != nil || totalBytes < rangeBytes/2 { // most rows are garbage or uploads
			return err
		}
		var previous []byte
		return view.VisitRowSizes(l.lifetime, objects, func(rowKey []byte, byteCount int) bool {
			if lowerBytes >= totalBytes/2 {
				key = findSeparator(previous, rowKey)
			}
			lowerBytes, previous = lowerBytes+int64(byteCount), append(previous[:0], rowKey...)
			return key == nil
		})
	})
	return key, err
}

// findSeparator returns the shortest prefix of upper that is above lower, or upper. The directories keep it for good, so it
// should reveal little of a name.
func findSeparator(lower, upper []byte) []byte {
	length := 0
	for length < min(len(lower), len(upper)) && lower[length] == upper[length] {
		length++
	}
	return bytes.Clone(upper[:min(length+1, len(upper))])
}

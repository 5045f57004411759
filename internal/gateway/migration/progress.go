package migration

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxPartitions bounds the pages that are being copied, and so the writers of a backfill's row.
	maxPartitions = 32
	// The scan of the tail resumes at resumptionPartitions.
	resumptionPartitions = maxPartitions * 3 / 4
	// partitionLease only saves duplicate work, so it may use the wall clock.
	partitionLease    = 8 * time.Second
	maxListedFailures = 10
	updateTimeout     = 10 * time.Second
)

// RecordTypes lists the values that are stored as CBOR, for the tests that pin their format.
var RecordTypes = map[string]reflect.Type{"Progress": reflect.TypeFor[progress]()}

// progress is the value of a names.BackfillRow.
type progress struct {
	BucketName string `cbor:"1,keyasint"`
	SourceID   uint64 `cbor:"2,keyasint"`
	// State is one of the values of protocol.SourceStatus.State.
	State string `cbor:"3,keyasint"`
	// Pass counts the listings of the source. One that finds nothing to copy verifies the backfill.
	Pass int `cbor:"4,keyasint,omitempty"`
	// Partitions has the unfinished parts of the pass.
	Partitions []partition `cbor:"5,keyasint,omitempty"`
	// Current is about this pass, and Previous about the one before.
	Current  passCounts `cbor:"6,keyasint"`
	Previous passCounts `cbor:"7,keyasint"`
	// Copied is the sum of all passes, without Partitions.
	Copied copyCounts `cbor:"8,keyasint"`
	// Problem is the latest error that has delayed the backfill, until it advances.
	Problem string `cbor:"9,keyasint,omitempty"`
	// CleanupLeaseEnd is set while a gateway removes the markers of a cleared source. It is in Unix milliseconds.
	CleanupLeaseEnd int64 `cbor:"10,keyasint,omitempty"`
}

// partition has the source's keys that follow After, up to and including Last. The tail of a pass has no Last. Its
// owner scans it, and splits off the pages that need copies.
type partition struct {
	After string `cbor:"1,keyasint,omitempty"`
	Last  string `cbor:"2,keyasint,omitempty"`
	// Owner is random for each claim. LeaseEnd is in Unix milliseconds.
	Owner    uint64     `cbor:"3,keyasint,omitempty"`
	LeaseEnd int64      `cbor:"4,keyasint,omitempty"`
	Copied   copyCounts `cbor:"5,keyasint"`
}

type copyCounts struct {
	ObjectCount int64 `cbor:"1,keyasint,omitempty"`
	ByteCount   int64 `cbor:"2,keyasint,omitempty"`
}

func (c *copyCounts) addCounts(other copyCounts) {
	c.ObjectCount, c.ByteCount = c.ObjectCount+other.ObjectCount, c.ByteCount+other.ByteCount
}

type passCounts struct {
	ListedCount int64 `cbor:"1,keyasint,omitempty"`
	// MissingCount keys needed a copy, of which FailedCount have not got one. Failures has the first of those.
	MissingCount int64                    `cbor:"2,keyasint,omitempty"`
	FailedCount  int64                    `cbor:"3,keyasint,omitempty"`
	Failures     []protocol.SourceFailure `cbor:"4,keyasint,omitempty"`
}

func (c *passCounts) addCounts(other passCounts) {
	c.ListedCount, c.MissingCount, c.FailedCount = c.ListedCount+other.ListedCount, c.MissingCount+other.MissingCount, c.FailedCount+other.FailedCount
	c.Failures = append(c.Failures, other.Failures[:min(len(other.Failures), max(maxListedFailures-len(c.Failures), 0))]...)
}

func getLeaseEnd() int64 { return time.Now().Add(partitionLease).UnixMilli() }

// isLeased is false for an end that lies too far ahead, which a wrong clock has written.
func isLeased(leaseEnd int64) bool {
	remaining := time.Until(time.UnixMilli(leaseEnd))
	return remaining > 0 && remaining < 2*partitionLease
}

func (p *progress) beginPass() {
	p.State, p.Pass, p.Partitions, p.Previous, p.Current, p.Problem = protocol.SourceCopying, p.Pass+1, []partition{{}}, p.Current, passCounts{}, ""
}

// findFreePartition returns -1 if there is none.
func (p *progress) findFreePartition() int {
	return slices.IndexFunc(p.Partitions, func(candidate partition) bool {
		return !isLeased(candidate.LeaseEnd) && (candidate.Last != "" || len(p.Partitions) <= resumptionPartitions)
	})
}

// errUnchanged makes updateProgress write nothing, and errLeaseLost is that for a partition with another owner.
var (
	errUnchanged = errors.New("the backfill needs no change")
	errLeaseLost = errors.New("another gateway has taken the partition over")
)

func (p *progress) claimPartition(owner uint64) (partition, error) {
	index := p.findFreePartition()
	if index < 0 {
		return partition{}, errUnchanged
	}
	claimed := &p.Partitions[index]
	p.Copied.addCounts(claimed.Copied)
	claimed.Owner, claimed.LeaseEnd, claimed.Copied = owner, getLeaseEnd(), copyCounts{}
	return *claimed, nil
}

func (p *progress) findOwnPartition(owner uint64) (index int, _ error) {
	if index = slices.IndexFunc(p.Partitions, func(candidate partition) bool { return candidate.Owner == owner }); index < 0 {
		return 0, errLeaseLost
	}
	return index, nil
}

// scanStep is what the owner of the tail has found since its previous step.
type scanStep struct {
	after      string
	isLast     bool
	partitions []partition
	// listedCount is about the other pages.
	listedCount int64
}

// advanceTail reports whether owner has no tail afterwards.
func (p *progress) advanceTail(owner uint64, step scanStep) (isReleased bool, _ error) {
	index, err := p.findOwnPartition(owner)
	if err != nil {
		return true, err
	}
	p.Partitions = append(p.Partitions, step.partitions...)
	p.Partitions[index].After, p.Problem = step.after, ""
	if p.Current.ListedCount += step.listedCount; step.isLast {
		return true, p.finishPartition(owner, passCounts{}, copyCounts{})
	} else if isReleased = len(p.Partitions) > maxPartitions; isReleased {
		p.Partitions[index] = partition{After: step.after}
	}
	return isReleased, nil
}

// finishPartition also ends the pass after its last partition.
func (p *progress) finishPartition(owner uint64, counts passCounts, copied copyCounts) error {
	index, err := p.findOwnPartition(owner)
	if err != nil {
		return err
	}
	p.Current.addCounts(counts)
	p.Copied.addCounts(copied)
	switch p.Partitions, p.Problem = slices.Delete(p.Partitions, index, index+1), ""; {
	case len(p.Partitions) > 0:
	case p.Current.MissingCount == 0:
		p.State = protocol.SourceVerified
	case p.Current.FailedCount == p.Current.MissingCount && p.Previous.FailedCount > 0:
		p.State = protocol.SourceFailed
	default:
		p.beginPass()
	}
	return nil
}

func decodeProgress(row names.BackfillRow) (decoded progress, err error) {
	if row.Revision != "" {
		err = codec.DecodeRecord(row.Value, &decoded)
	}
	return decoded, err
}

// updateProgress calls edit again if another write has come first. edit gets the zero value for an absent row.
func (s *Service) updateProgress(ctx context.Context, backfillID uint64, edit func(*progress) error) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	for ; ; wakeup.Sleep(ctx, rand.N(50*time.Millisecond)) {
		row, err := s.Client.GetBackfill(ctx, backfillID)
		if err != nil {
			return err
		}
		current, err := decodeProgress(row)
		if err == nil {
			err = edit(&current)
		}
		if err == nil {
			row.Value, err = cbor.Marshal(current)
		}
		if err != nil {
			return err
		}
		if isReplaced, err := s.Client.ReplaceBackfill(ctx, row); err != nil || isReplaced {
			return err
		}
	}
}

// IsCopying reports whether an open partition of the backfill overlaps the names with prefix. It may then have stored
// bytes that no row or version names yet.
func (t Table) IsCopying(ctx context.Context, bucket names.Bucket, prefix string) (bool, error) {
	if !bucket.Source.IsConsulted() {
		return false, nil
	}
	row, readErr := t.GetBackfill(ctx, bucket.Source.BackfillID)
	current, err := decodeProgress(row)
	return slices.ContainsFunc(current.Partitions, func(open partition) bool {
		return open.Last >= prefix && (open.After < prefix || strings.HasPrefix(open.After, prefix))
	}), cmp.Or(readErr, err)
}

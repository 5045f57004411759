package names

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// sweepPageSize bounds the memory of a page, whose rows arrive with their attributes.
const sweepPageSize = 500

// SweepKind says what a sweep examines. The values are stored.
type SweepKind uint8

// The kinds.
const (
	ObjectSweep SweepKind = iota + 1
	UploadSweep
	// SourceSweep examines the unwritten keys of the bucket's Source, which can have no timers.
	SourceSweep
)

// SweepProgress is one pass over the names that a change of a bucket's rules or source may have left without a timer.
type SweepProgress struct {
	BucketName string    `cbor:"1,keyasint"`
	BucketID   uint64    `cbor:"2,keyasint"`
	Kind       SweepKind `cbor:"3,keyasint"`
	// Prefixes is set only until DivideSweep. It is committed with the bucket.
	Prefixes []string `cbor:"4,keyasint,omitempty"`
	// The pass covers the names with Prefix from Position on, and below End unless that is empty. Either may end
	// within a character. A SourceSweep continues after Position.
	Prefix   string `cbor:"5,keyasint,omitempty"`
	Position []byte `cbor:"6,keyasint,omitempty"`
	End      []byte `cbor:"7,keyasint,omitempty"`
	// NextPassUnix, unless zero, is the earliest expiry among the keys that a SourceSweep has left.
	NextPassUnix int64 `cbor:"8,keyasint,omitempty"`
}

// Sweep is the row of a SweepProgress. Its timer is the lease of the gateway that runs it.
type Sweep struct {
	SweepProgress
	key, ownerKey  []byte
	revision       string
	takenUnixMilli uint64
}

// IsNeeded reports whether bucket still has a rule that the sweep applies.
func (p SweepProgress) IsNeeded(bucket Bucket) bool {
	if bucket.ID != p.BucketID || p.Kind == SourceSweep && !bucket.Source.IsConsulted() {
		return false
	}
	return slices.ContainsFunc(bucket.Lifecycle, func(rule LifecycleRule) bool {
		hasAction := p.Kind == UploadSweep && rule.AbortsUploads() || p.Kind != UploadSweep && rule.ExpiresObjects()
		return hasAction && (strings.HasPrefix(rule.Prefix, p.Prefix) || strings.HasPrefix(p.Prefix, rule.Prefix))
	})
}

func listSweeps(bucket Bucket, kind SweepKind, prefixes []string) []SweepProgress {
	if len(prefixes) == 0 {
		return nil
	}
	return []SweepProgress{{BucketName: bucket.Name, BucketID: bucket.ID, Kind: kind, Prefixes: prefixes}}
}

func listSourceSweeps(bucket Bucket, rules LifecycleRules) []SweepProgress {
	if !bucket.Source.IsConsulted() {
		return nil
	}
	return listSweeps(bucket, SourceSweep, rules.listPrefixes(LifecycleRule.ExpiresObjects))
}

// SetLifecycle replaces the bucket's rules, and starts the sweeps for those that are new or changed. It returns once no
// write that the earlier rules have decided can commit. It needs cluster version 6.
func (c *Client) SetLifecycle(ctx context.Context, bucket Bucket, rules LifecycleRules) error {
	if err := checkRange("the size of the lifecycle rules", rules.estimateBytes(), 0, MaxLifecycleBytes); err != nil {
		return err
	}
	return c.startGeneration(ctx, bucket, func(next *Bucket) ([]SweepProgress, error) {
		added := slices.DeleteFunc(slices.Clone(rules), func(rule LifecycleRule) bool {
			return slices.ContainsFunc(next.Lifecycle, func(previous LifecycleRule) bool {
				previous.ID, previous.FilterForm = rule.ID, rule.FilterForm
				return previous.Prefix == rule.Prefix && reflect.DeepEqual(previous, rule)
			})
		})
		next.Lifecycle = rules
		return slices.Concat(listSweeps(*next, ObjectSweep, added.listPrefixes(LifecycleRule.ExpiresObjects)),
			listSweeps(*next, UploadSweep, added.listPrefixes(LifecycleRule.AbortsUploads)), listSourceSweeps(*next, added)), nil
	})
}

func makeSweepKey() []byte { return append([]byte{prefixSweep}, cryptorand.Text()...) }

func addSweep(write protocol.TableWrite, key []byte, progress SweepProgress, due time.Time) protocol.TableWrite {
	write.Rows = append(write.Rows, protocol.TableRow{Key: key, Tag: cryptorand.Text(), Value: encodeValue(rowValue{Sweep: &progress})})
	write.Timers = append(write.Timers, protocol.RowTimer{Key: key, DueUnixMilli: convertDueTime(due)})
	return write
}

// decodeSweep leaves SweepProgress zero if the row is absent.
func decodeSweep(timer protocol.DueTimer) (Sweep, error) {
	sweep := Sweep{key: timer.Row.Key, ownerKey: timer.OwnerKey, revision: timer.Row.Tag, takenUnixMilli: timer.DueUnixMilli}
	if timer.Row.Version == 0 {
		return sweep, nil
	}
	value, err := decodeValue(timer.Row)
	sweep.SweepProgress = *cmp.Or(value.Sweep, &SweepProgress{})
	return sweep, err
}

// SaveSweep stores sweep with a timer at due, or deletes it if due is zero. It returns false if another gateway has saved it meanwhile.
func (c *Client) SaveSweep(ctx context.Context, sweep *Sweep, due time.Time) (bool, error) {
	write := newBucketWrite(sweep.revision, protocol.TableRow{Key: sweep.key, IsDeleted: true})
	write.Key, write.Hash, write.Timers = sweep.ownerKey, protocol.HashTableKey(sweep.ownerKey), []protocol.RowTimer{{Key: sweep.key}}
	if !due.IsZero() {
		write.Rows, write.Timers = nil, nil
		write = addSweep(write, sweep.key, sweep.SweepProgress, due)
	}
	write.Timers[0].TakenUnixMilli = sweep.takenUnixMilli
	sweep.revision, sweep.takenUnixMilli = write.Rows[0].Tag, 0
	return c.commitBucketWrite(ctx, write)
}

// DivideSweep starts a sweep for each range of each of progress.Prefixes. Every write that those may miss has the current rules.
func (c *Client) DivideSweep(ctx context.Context, bucket Bucket, progress SweepProgress, due time.Time) error {
	if err := c.FenceEarlierGenerations(ctx, bucket); err != nil { // the gateway that changed the bucket may have failed
		return err
	}
	var writes []*transaction
	nameOffset := len(makeObjectKey(bucket.Name, ""))
	for _, prefix := range progress.Prefixes {
		for start := makeObjectKey(bucket.Name, prefix); start != nil; {
			share := SweepProgress{BucketName: bucket.Name, BucketID: bucket.ID, Kind: progress.Kind, Prefix: prefix}
			t := newTransaction(bucket, string(start[nameOffset:]))
			if progress.Kind == SourceSweep {
				start = nil
			} else if end := c.groups[c.site].LocateGroup(ctx, start).Bounds.End; bytes.HasPrefix(end, makeObjectKey(bucket.Name, prefix)) && bytes.Compare(end, start) > 0 {
				share.Position, share.End, start = start[nameOffset:], end[nameOffset:], end
			} else {
				share.Position, start = start[nameOffset:], nil
			}
			t.TableWrite, t.ignoresFence = addSweep(t.TableWrite, makeSweepKey(), share, due), true
			writes = append(writes, t)
		}
	}
	return c.commitBatch(ctx, bucket, writes)
}

// ListCandidates returns the next page of an ObjectSweep or an UploadSweep, and advances progress.Position.
func (c *Client) ListCandidates(ctx context.Context, bucket Bucket, progress *SweepProgress) (candidates []Candidate, hasMore bool, _ error) {
	keyPrefix := makeObjectKey(bucket.Name, "")
	if progress.Kind == UploadSweep {
		keyPrefix = makeUploadPrefix(bucket)
	}
	rows, hasMore, err := c.scanRanges(ctx, protocol.TableScan{
		Mapping: mapBucketRows(keyPrefix, bucket), Prefix: slices.Concat(keyPrefix, []byte(progress.Prefix)), Start: slices.Concat(keyPrefix, progress.Position),
		Limit: sweepPageSize, OmitObjectIDs: true,
	})
	for _, row := range rows {
		name, _, _ := bytes.Cut(row.Key[len(keyPrefix):], []byte{0})
		if len(progress.End) > 0 && bytes.Compare(name, progress.End) >= 0 {
			return candidates, false, nil
		}
		candidate, err := decodeCandidate(bucket.Name, string(name), row)
		if err != nil {
			return nil, false, err
		}
		candidates, progress.Position = append(candidates, candidate), row.GetNextStart()[len(keyPrefix):]
	}
	return candidates, hasMore, err
}

package names

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// Source is the S3 bucket that a bucket is migrated from. The table only stores it; package migration reads from it.
type Source struct {
	// ID scopes the deletion markers. It is random, and lasts until the source is cleared.
	ID uint64 `cbor:"1,keyasint"`
	// BackfillID names the row of the backfill. It changes with Endpoint and Bucket.
	BackfillID uint64 `cbor:"2,keyasint"`
	Endpoint   string `cbor:"3,keyasint"`
	Bucket     string `cbor:"4,keyasint"`
	Region     string `cbor:"5,keyasint"`
	// SealedCredentials are encrypted, because the name log has the row.
	SealedCredentials []byte `cbor:"6,keyasint"`
	KeepsPublicACLs   bool   `cbor:"7,keyasint,omitempty"`
	// IsVerified means that each key of the source has a row or a deletion marker.
	IsVerified bool `cbor:"8,keyasint,omitempty"`
}

func (s *Source) getID() uint64 {
	if s == nil {
		return 0
	}
	return s.ID
}

// IsConsulted reports whether there is a source that may have Unwritten keys.
func (s *Source) IsConsulted() bool { return s != nil && !s.IsVerified }

// invalidatesConditions reports whether a condition that was planned for earlier may be wrong for s.
func (s *Source) invalidatesConditions(earlier *Source) bool {
	return s.IsConsulted() != earlier.IsConsulted() || s.IsConsulted() && s.BackfillID != earlier.BackfillID
}

// KeyState says what the table has for a name of a bucket with a Source.
type KeyState uint8

// The states. A name never returns to Unwritten, since every delete writes a marker.
const (
	// Unwritten leaves the name to the source.
	Unwritten KeyState = iota + 1
	// Stored means that the name has a row, whose content may be taken down.
	Stored
	// MarkedDeleted means that the name has a deletion marker and no row.
	MarkedDeleted
	// TakenDown means that the name has neither, and that the site's directory has a takedown of its NewSourceKeyID.
	TakenDown
)

// ErrKeyStateChanged refuses an operation whose Condition.IfState is false, or whose bucket's Source has changed.
var ErrKeyStateChanged = NewUnsentWriteError(errcode.Errorf(errcode.Unavailable, "the key or the source of its bucket has changed during the request"))

func makeMarkerPrefix(bucketName string, sourceID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(string(prefixMarker)+bucketName+"\x00"), sourceID)
}

func makeMarkerKey(bucket Bucket, name string) []byte {
	return append(makeMarkerPrefix(bucket.Name, bucket.Source.getID()), name...)
}

func newMarkerRow(bucket Bucket, name string) protocol.TableRow {
	return protocol.TableRow{Key: makeMarkerKey(bucket, name), Value: encodeValue(rowValue{})}
}

// addDeletionMarkers returns write with a marker for each object that it deletes, if bucket has a source.
func addDeletionMarkers(bucket Bucket, write protocol.TableWrite) protocol.TableWrite {
	if bucket.Source == nil {
		return write
	}
	for _, row := range write.Rows {
		if row.IsDeleted && row.Key[0] == prefixObject {
			write.Rows = append(slices.Clip(write.Rows), newMarkerRow(bucket, string(row.Key[len(makeObjectKey(bucket.Name, "")):])))
		}
	}
	return write
}

func (t *transaction) addStateCondition(state KeyState) {
	rowKind, markerKind := protocol.RowIsAbsent, protocol.RowIsAbsent
	switch state {
	case Stored:
		rowKind = protocol.RowExists
	case MarkedDeleted:
		markerKind = protocol.RowExists
	}
	t.addCondition(protocol.TableCondition{Kind: rowKind, Key: makeObjectKey(t.bucket.Name, t.name)}, ErrKeyStateChanged)
	if state != Stored {
		t.addCondition(protocol.TableCondition{Kind: markerKind, Key: makeMarkerKey(t.bucket, t.name)}, ErrKeyStateChanged)
	}
}

// ConfirmUnwritten orders a refusal that the source has decided among the writes of name. It may return ErrKeyStateChanged.
func (c *Client) ConfirmUnwritten(ctx context.Context, bucket Bucket, name string) error {
	t := newTransaction(bucket, name)
	t.addObjectCondition(makeObjectKey(bucket.Name, name), Condition{IfState: Unwritten})
	return c.commitTransaction(ctx, bucket, t)
}

// GetKeyState returns ErrKeyStateChanged if bucket.Source has been cleared, whose markers may be gone.
func (c *Client) GetKeyState(ctx context.Context, bucket Bucket, name string) (KeyState, error) {
	hash := hashName(bucket.Name, name)
	keys := [][]byte{makeObjectKey(bucket.Name, name), makeMarkerKey(bucket, name), makeFenceKey(bucket, hash.GetHomeSite())}
	response, err := c.readRange(ctx, keys[0], protocol.TableRead{Keys: keys, Takedowns: listSourceKeyNeedles(bucket, name)})
	if err == nil && response.Rows[2].Tag >= formatFenceTag(bucket) {
		err = c.checkSource(ctx, bucket)
	}
	switch {
	case err != nil:
		return 0, err
	case response.Rows[0].Version != 0:
		return Stored, nil
	case response.Rows[1].Version != 0:
		return MarkedDeleted, nil
	case len(response.Takedowns) > 0:
		return TakenDown, nil
	}
	return Unwritten, nil
}

func (c *Client) checkSource(ctx context.Context, bucket Bucket) error {
	current, _, err := c.refreshBucket(ctx, bucket)
	if err == nil && current.Source.getID() != bucket.Source.getID() {
		return ErrKeyStateChanged
	}
	return err
}

// FindWrittenKeys takes ascending names and common prefixes of a listing with query's Prefix and Delimiter. An entry that
// the result lacks, with all names below it, was Unwritten at one moment during the call. A Stored name has its object as
// listed, with its Version. The errors include those of GetKeyState.
func (c *Client) FindWrittenKeys(ctx context.Context, bucket Bucket, query ListQuery, entries []string) (map[string]Object, error) {
	written := map[string]Object{}
	// The markers follow the rows, since a delete replaces a row by a marker.
	err := c.visitEntries(ctx, mapBucketRows(makeObjectKey(bucket.Name, ""), bucket), query, entries, func(name string, row protocol.TableRow) (err error) {
		var object Object
		if !row.IsCommonPrefix {
			object, _, err = decodeObject(name, row)
			object.Version = row.Version
		}
		written[name] = object
		return err
	})
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(name string) bool { _, isWritten := written[name]; return isWritten })
	err = c.visitEntries(ctx, mapBucketRows(makeMarkerKey(bucket, ""), bucket), query, entries, func(name string, _ protocol.TableRow) error {
		written[name] = Object{}
		return nil
	})
	if err != nil {
		return nil, err
	}
	takenDown, err := c.selectTakenDown(ctx, c.groups[c.site], c.groups[c.site.GetPeer()], bucket, entries)
	if err != nil {
		return nil, err
	}
	for _, name := range takenDown {
		written[name] = Object{}
	}
	return written, c.checkSource(ctx, bucket)
}

// visitEntries scans from each entry that the previous page has not reached, so it skips the rows between distant entries.
func (c *Client) visitEntries(ctx context.Context, mapping protocol.KeyMapping, query ListQuery, entries []string, visit func(name string, row protocol.TableRow) error) error {
	keyPrefix := mapping.RowPrefix
	scan := protocol.TableScan{Mapping: mapping, Prefix: slices.Concat(keyPrefix, []byte(query.Prefix)), Delimiter: []byte(query.Delimiter), OmitObjectIDs: true}
	for len(entries) > 0 {
		scan.Start, scan.Limit = slices.Concat(keyPrefix, []byte(entries[0])), min(2*len(entries), MaxPageSize)
		rows, hasMore, err := c.collectRows(ctx, nil, scan, false)
		if err != nil {
			return err
		}
		for _, row := range rows {
			name := string(row.Key[len(keyPrefix):])
			index, isEntry := slices.BinarySearch(entries, name)
			if isEntry {
				index, err = index+1, visit(name, row)
			}
			if entries = entries[index:]; err != nil {
				return err
			}
		}
		if !hasMore {
			break
		}
	}
	return nil
}

// UpdateBucketSource replaces bucket.Source, which may be nil, and may call update several times. It returns once no
// gateway uses the earlier one, and no write that depends on it can commit.
func (c *Client) UpdateBucketSource(ctx context.Context, bucket Bucket, update func(*Source) (*Source, error)) error {
	return c.startGeneration(ctx, bucket, func(next *Bucket) (_ []SweepProgress, err error) {
		if next.Source, err = update(next.Source); !next.Source.IsConsulted() {
			return nil, err
		}
		return listSourceSweeps(*next, next.Lifecycle), err
	})
}

// startGeneration commits the bucket as edit leaves it, with the sweeps that edit returns. It may call edit several times.
func (c *Client) startGeneration(ctx context.Context, bucket Bucket, edit func(next *Bucket) ([]SweepProgress, error)) error {
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	for {
		var sweeps []SweepProgress
		next, revision, err := c.refreshBucket(ctx, bucket)
		if err == nil {
			sweeps, err = edit(&next)
		}
		if err != nil {
			return err
		}
		// The fence follows the row. Otherwise a busy bucket's writes would meet it and change the row first.
		next.Generation++
		write := newBucketWrite(revision, encodeBucket(next))
		for _, progress := range sweeps {
			write = addSweep(write, makeSweepKey(), progress, c.getTime())
		}
		if isReplaced, err := c.commitBucketWrite(ctx, write); err != nil {
			return err
		} else if isReplaced {
			return cmp.Or(c.FenceEarlierGenerations(ctx, next), waitForBucketLeases(ctx))
		}
	}
}

// FenceEarlierGenerations makes each write that has an earlier result of a lookup than bucket read the bucket again.
func (c *Client) FenceEarlierGenerations(ctx context.Context, bucket Bucket) error {
	if bucket.Generation == 0 {
		return nil
	}
	bucket.Generation--
	return c.fenceBucket(ctx, bucket)
}

// WriteMarkers hides the source's objects with these distinct names. It leaves their rows, which take precedence.
func (c *Client) WriteMarkers(ctx context.Context, bucket Bucket, names []string) error {
	var writes []*transaction
	for _, name := range names {
		t := newTransaction(bucket, name, newMarkerRow(bucket, name))
		t.GuardKey, writes = makeObjectKey(bucket.Name, name), append(writes, t) // the feed of deletes gets that key
	}
	return c.commitBatch(ctx, bucket, writes)
}

// RemoveMarkers deletes a page of the markers of a source that bucketName no longer has.
func (c *Client) RemoveMarkers(ctx context.Context, bucketName string, sourceID uint64) (hasMore bool, _ error) {
	bucket, prefix := Bucket{Name: bucketName}, makeMarkerPrefix(bucketName, sourceID)
	rows, hasMore, err := c.scanRanges(ctx, protocol.TableScan{Mapping: mapBucketRows(prefix, bucket), Prefix: prefix, Start: prefix, Limit: MaxPageSize})
	var removals []*transaction
	for _, row := range rows {
		t := newTransaction(bucket, string(row.Key[len(prefix):]), protocol.TableRow{Key: row.Key, IsDeleted: true})
		t.ignoresFence, removals = true, append(removals, t)
	}
	return hasMore, errors.Join(err, c.commitBatch(ctx, bucket, removals))
}

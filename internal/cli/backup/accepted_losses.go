package backup

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// The name logs keep the writes that an operator has given up. Later requests have not seen those, so a replay of them
// could undo a delete or drop a bucket.

const problemAcceptedLoss = "a loss of names was accepted after the backup, and the writes that it gave up cannot be told from the others"

var acceptanceDigest = state.GetKeyDigest(protocol.TableRow{Key: []byte(protocol.LossAcceptanceKey)})

// acceptedLoss is a tombstone of protocol.LossAcceptanceKey. That of a backup has only its version.
type acceptedLoss struct {
	protocol.LossAcceptance
	version uint64
	// bounds are those of the range that has accepted it. Its versions mean nothing in another.
	bounds protocol.RangeBounds
	// hasLoggedRow is set once a row of the abandoned versions has been seen.
	hasLoggedRow bool
}

func (a *acceptedLoss) abandonsVersion(version uint64) bool {
	return a.Cause != protocol.LossOfUnknownVersions && a.KeptVersion < version && version < a.version
}

// lossKey tells the acceptances of two halves of a range apart.
type lossKey struct {
	version  uint64
	firstKey string
}

// lossFilter omits abandoned rows from the replay of one range of the backup. The zero value omits none.
type lossFilter struct {
	firstKey []byte
	losses   map[lossKey]*acceptedLoss
	// backupStartVersion and backupEndVersion are the table's highest versions at the start of the backup, and in it.
	backupStartVersion, backupEndVersion uint64
	// The backup alone has the rows up to backupLossVersion, which is that of the last acceptance before it.
	backupLossVersion uint64
	laterLosses       []*acceptedLoss
}

func (f *lossFilter) addBackupRows(rows []protocol.TableRow) {
	for _, row := range rows {
		if f.backupEndVersion = max(f.backupEndVersion, row.Version); string(row.Key) == protocol.RestoredVersionKey {
			f.backupStartVersion = row.Version
		} else if bytes.Equal(row.KeyDigest, acceptanceDigest) { // its gateways may be gone; a logged one replaces it
			f.addLoss(&acceptedLoss{version: row.Version})
		}
	}
}

func (f *lossFilter) addLoggedRows(rows []protocol.TableRow) error {
	for _, row := range rows {
		if string(row.Key) != protocol.LossAcceptanceKey {
			continue
		}
		loss := &acceptedLoss{version: row.Version, bounds: getLoggedBounds(row)}
		if len(row.Value) > 0 { // a build of cluster version 4 writes none
			if err := codec.DecodeRecord(row.Value, &loss.LossAcceptance); err != nil {
				return err
			}
		}
		f.addLoss(loss)
	}
	return nil
}

func (f *lossFilter) addLoss(loss *acceptedLoss) {
	if f.losses == nil {
		f.losses = map[lossKey]*acceptedLoss{}
	}
	f.losses[lossKey{loss.version, max(string(f.firstKey), string(loss.bounds.FirstKey))}] = loss
}

// getLoggedBounds returns bounds that overlap those of every range that has or has had a row of the logs.
func getLoggedBounds(row protocol.TableRow) protocol.RangeBounds {
	if key, hasOwner := row.FindOwnerKey(); hasOwner {
		return protocol.RangeBounds{FirstKey: key, End: append(slices.Clip(key), 0)}
	} else if row.LoggedBounds != nil {
		return *row.LoggedBounds
	}
	return protocol.RangeBounds{}
}

// resolveLosses follows a pass over all rows, and reports whether omitAbandonedRows may omit any from now on.
func (f *lossFilter) resolveLosses() bool {
	for _, loss := range slices.SortedFunc(maps.Values(f.losses), func(a, b *acceptedLoss) int { return cmp.Compare(b.version, a.version) }) {
		if loss.version <= f.backupStartVersion {
			f.backupLossVersion = loss.version
			break
		}
		if later := f.findAbandoningLoss(loss.version, loss.bounds); later == nil {
			f.laterLosses = append(f.laterLosses, loss)
		} else if later.Site != loss.Site { // they may be concurrent, with acknowledged writes between their versions
			later.Cause, f.laterLosses = protocol.LossOfUnknownVersions, append(f.laterLosses, loss)
		}
	}
	return len(f.losses) > 0
}

func (f *lossFilter) findAbandoningLoss(version uint64, bounds protocol.RangeBounds) *acceptedLoss {
	for _, loss := range f.laterLosses {
		if loss.abandonsVersion(version) && loss.bounds.Overlaps(bounds) {
			return loss
		}
	}
	return nil
}

// omitAbandonedRows takes rows of the logs.
func (f *lossFilter) omitAbandonedRows(rows []protocol.TableRow) []protocol.TableRow {
	return slices.DeleteFunc(rows, func(row protocol.TableRow) bool {
		loss := f.findAbandoningLoss(row.Version, getLoggedBounds(row))
		if loss != nil {
			loss.hasLoggedRow = true
		}
		return loss != nil || row.Version <= f.backupLossVersion
	})
}

// isExact follows a pass of omitAbandonedRows. It is false if the backup has abandoned writes, or if a rollback has
// abandoned no version above its kept one: the old disks had then taken later writes before the loss was noticed.
func (f *lossFilter) isExact() bool {
	return !slices.ContainsFunc(f.laterLosses, func(loss *acceptedLoss) bool {
		return loss.Cause == protocol.LossOfUnknownVersions || loss.abandonsVersion(f.backupEndVersion) || loss.Cause == protocol.LossByRollback && !loss.hasLoggedRow
	})
}

package takedowns

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

const (
	// A scan collects the needles of one call from at least minLookaheadRows, and up to maxCallNeedles.
	minLookaheadRows = 100
	maxCallNeedles   = 10_000
)

var errCallIsFull = errors.New("the call has maxCallNeedles")

// Check finds the rows with deleted content, for one request.
type Check struct {
	subscription *Subscription
	hasLease     bool
	lossVersion  uint64
	// isDeleted has the directory's answers.
	isDeleted map[cluster.NeedleKey]bool
}

// NewCheck returns a check of the rows of view.
func (s *Subscription) NewCheck(view state.View) (*Check, error) {
	lossVersion, err := view.GetLossVersion()
	return &Check{subscription: s, hasLease: s.HasLease(), lossVersion: lossVersion, isDeleted: map[cluster.NeedleKey]bool{}}, err
}

// rowVerdict has deletedID if an answer so far decides. Otherwise the directory has to decide on undecided.
type rowVerdict struct {
	deletedID string
	undecided []cluster.NeedleKey
	// hasMatch means that the subscription matches one of undecided.
	hasMatch bool
}

func (c *Check) examineRow(row protocol.TableRow) (verdict rowVerdict) {
	texts := row.ObjectIDs
	if row.IsEmptyObject() {
		texts = []string{protocol.NewEmptyObjectID(row).FormatUnsigned()}
	}
	for _, text := range texts {
		id, err := objectid.Parse(text)
		if err != nil {
			continue // the row stays listed, so that a client can delete it
		}
		if isDeleted, isDecided := c.isDeleted[id.Needle]; isDeleted {
			return rowVerdict{deletedID: text}
		} else if isDecided {
			continue
		}
		if isMatch := c.subscription.MatchesNeedle(id.Needle); isMatch || !c.hasLease || row.IsExposedToLoss(c.lossVersion) {
			verdict.undecided, verdict.hasMatch = append(verdict.undecided, id.Needle), verdict.hasMatch || isMatch
		}
	}
	return verdict
}

func (c *Check) askDirectory(ctx context.Context, needles []cluster.NeedleKey) error {
	deleted, err := c.subscription.FindDeletedNeedles(ctx, needles)
	if err != nil {
		return err
	}
	for _, key := range needles {
		c.isDeleted[key] = false
	}
	for _, key := range deleted {
		c.isDeleted[key] = true
	}
	return nil
}

// FindDeletedID returns "" if no object of row is deleted.
func (c *Check) FindDeletedID(ctx context.Context, row protocol.TableRow) (string, error) {
	for {
		verdict := c.examineRow(row)
		if len(verdict.undecided) == 0 {
			return verdict.deletedID, nil
		} else if err := c.askDirectory(ctx, verdict.undecided); err != nil {
			return "", err
		}
	}
}

// NewRowFilter omits the rows with deleted content from scan. Each of its calls also covers the rows that probably follow.
func (c *Check) NewRowFilter(ctx context.Context, view state.View, scan protocol.TableScan, maxBytes int) state.RowFilter {
	scan.Limit = max(scan.Limit, minLookaheadRows)
	return func(row protocol.TableRow) (bool, error) {
		if verdict := c.examineRow(row); len(verdict.undecided) == 0 {
			return verdict.deletedID != "", nil
		}
		var needles []cluster.NeedleKey
		scan.Start = row.Key
		_, _, err := view.ScanFilteredRows(scan, maxBytes, func(next protocol.TableRow) (bool, error) {
			verdict := c.examineRow(next)
			if needles = append(needles, verdict.undecided...); len(needles) >= maxCallNeedles {
				return false, errCallIsFull
			}
			return verdict.deletedID != "" || verdict.hasMatch, nil
		})
		if err == nil || errors.Is(err, errCallIsFull) {
			err = c.askDirectory(ctx, needles)
		}
		if err != nil {
			return false, err
		}
		deletedID, err := c.FindDeletedID(ctx, row)
		return deletedID != "", err
	}
}

package state

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/protocol"
)

// UpdateTableRanges stores records of the name table's ranges and servers. The leader is their only writer.
type UpdateTableRanges struct {
	Ranges         []protocol.RangeRecord `cbor:"Ranges,omitempty"`
	Marks          []protocol.RangeMarks  `cbor:"Marks,omitempty"`
	Servers        []protocol.TableServer `cbor:"Servers,omitempty"`
	RemovedServers []string               `cbor:"RemovedServers,omitempty"`
}

// IsEmpty reports whether the command would change nothing.
func (c UpdateTableRanges) IsEmpty() bool {
	return len(c.Ranges)+len(c.Marks)+len(c.Servers)+len(c.RemovedServers) == 0
}

func makeNamedKey(prefix byte, name []byte) []byte { return slices.Concat([]byte{prefix}, name) }

func (c UpdateTableRanges) applyTo(t *transaction) error {
	for _, record := range c.Ranges {
		t.setRecord(makeNamedKey(prefixTableRange, record.FirstKey), record)
		t.meta.HasTableRanges = true
	}
	for _, marks := range c.Marks {
		t.setRecord(makeNamedKey(prefixRangeMarks, marks.FirstKey), marks)
	}
	for _, server := range c.Servers {
		t.setRecord(makeNamedKey(prefixTableServer, []byte(server.Name)), server)
	}
	for _, name := range c.RemovedServers {
		t.deleteKey(makeNamedKey(prefixTableServer, []byte(name)))
	}
	return nil
}

// ReadTableRanges returns the command that would store all records.
func (v View) ReadTableRanges() (all UpdateTableRanges, _ error) {
	var errs [3]error
	all.Ranges, errs[0] = listRecords[protocol.RangeRecord](v, prefixTableRange)
	all.Marks, errs[1] = listRecords[protocol.RangeMarks](v, prefixRangeMarks)
	all.Servers, errs[2] = listRecords[protocol.TableServer](v, prefixTableServer)
	return all, errors.Join(errs[:]...)
}

// LocateTableRanges returns up to limit ranges, from the one that has key on.
func (v View) LocateTableRanges(key []byte, limit int) (locations []protocol.RangeLocation, _ error) {
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: makeKey(prefixTableRange), UpperBound: makeKey(prefixTableRange + 1)})
	if err != nil {
		return nil, err
	}
	start := makeKey(prefixTableRange)
	if iterator.SeekLT(append(makeNamedKey(prefixTableRange, key), 0)) {
		start = slices.Clone(iterator.Key())
	}
	err = errors.Join(iterator.Close(), scanRecords(v, start, func(_ []byte, record protocol.RangeRecord) bool {
		if len(locations) > 0 {
			locations[len(locations)-1].Bounds.End = record.FirstKey
		}
		if len(locations) == limit {
			return false
		}
		location := protocol.RangeLocation{Bounds: protocol.RangeBounds{FirstKey: record.FirstKey}}
		for _, member := range record.Members {
			location.Addresses = append(location.Addresses, member.Address)
		}
		locations = append(locations, location)
		return true
	}))
	return locations, err
}

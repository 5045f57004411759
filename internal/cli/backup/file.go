package backup

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
)

// Format version 2 is written from cluster version 5 on. It requires the endPage, and builds that would ignore the
// names or the omissions refuse it.
const formatVersion1, formatVersion = 1, 2

// omittedNames describes a file of format version 1 that ends before its names.
const omittedNames = "it lacks names, because it was taken by an earlier release or from a member without a name table"

// Header describes a backup.
type Header struct {
	Version int    `json:"Version"`
	Cluster string `json:"Cluster"`
	// StartedAt precedes every acknowledged volume and tombstone that the backup lacks.
	StartedAt time.Time     `json:"StartedAt"`
	Keys      []cluster.Key `json:"Keys"`
	// Stores lists the stores of both sites, except those of UnlistedSite, whose directory was not reached.
	Stores       []Store       `json:"Stores"`
	UnlistedSite *cluster.Site `json:"UnlistedSite,omitempty"`
	// Gateways lists the nodes of the same sites that have the gateway role.
	Gateways []Store `json:"Gateways,omitempty"`
	// Cursors has the position of each site's directory before the backup. It is zero if that is unknown.
	Cursors [2]metadata.Cursor `json:"Cursors,omitzero"`
	// ClusterVersion is the committed one, which a restore commits too.
	ClusterVersion cluster.Version `json:"ClusterVersion,omitempty"`
	// Omissions says what the backup may lack. Reading the file sets it, from the endPage.
	Omissions []string `json:"-"`
	// unconfirmedRows has those of each range's last protocol.TableBackupPage, by first key. boundaries has the bounds of
	// all pages. Reading the file sets them too.
	unconfirmedRows map[string][]protocol.TableRow
	boundaries      map[string]bool
}

// listRanges returns those of the name table, in the order of their keys.
func (h *Header) listRanges() []protocol.RangeBounds {
	ranges := []protocol.RangeBounds{{}}
	for _, key := range slices.Sorted(maps.Keys(h.boundaries)) {
		if key != "" {
			ranges[len(ranges)-1].End = []byte(key)
			ranges = append(ranges, protocol.RangeBounds{FirstKey: []byte(key)})
		}
	}
	return ranges
}

func (h *Header) recordTablePage(page tablePage) error {
	if h.boundaries == nil {
		h.boundaries, h.unconfirmedRows = map[string]bool{}, map[string][]protocol.TableRow{}
	}
	if h.boundaries[string(page.FirstKey)], h.boundaries[string(page.EndKey)] = true, true; page.UnconfirmedRows == nil {
		return nil
	}
	var rows []protocol.TableRow
	err := codec.DecodeRecord(page.UnconfirmedRows, &rows)
	h.unconfirmedRows[string(page.FirstKey)] = rows
	return err
}

// CheckComplete fails if a backup has omissions.
func CheckComplete(omissions []string) error {
	if len(omissions) > 0 {
		return fmt.Errorf("the backup is incomplete: %s", strings.Join(omissions, "; "))
	}
	return nil
}

// limitStartTime keeps a fast clock, or the time of a copied file, from postdating the backup.
func (h *Header) limitStartTime(siteTime time.Time) {
	if siteTime.Before(h.StartedAt) {
		h.StartedAt = siteTime.UTC()
	}
}

// addNodes lists each node under its roles.
func (h *Header) addNodes(nodes ...protocol.NodeStatus) {
	for _, status := range nodes {
		listed := Store{Name: status.Node.Name, Endpoint: status.Node.Endpoint}
		if len(status.Node.Disks)+len(status.Disks) > 0 { // the latter includes refused disks
			h.Stores = append(h.Stores, listed)
		}
		if status.Node.URL != "" {
			h.Gateways = append(h.Gateways, listed)
		}
	}
}

// Store is a node that a restore reads.
type Store struct {
	Name     string           `json:"Name"`
	Endpoint cluster.Endpoint `json:"Endpoint"`
}

// writeFile writes header, and then the pages that produce passes to its argument.
func writeFile(output io.Writer, header Header, produce func(writePage func(metadata.SyncRecords) error) error) error {
	compressor := gzip.NewWriter(output)
	encoder := json.NewEncoder(compressor)
	if header.Version = formatVersion; header.ClusterVersion < cluster.Version5 {
		header.Version = formatVersion1
	}
	if err := encoder.Encode(header); err != nil {
		return err
	}
	// After a failure the stream gets no end, so that it cannot pass for a complete backup.
	if err := produce(func(syncRecords metadata.SyncRecords) error { return encoder.Encode(syncRecords) }); err != nil {
		return err
	}
	return compressor.Close()
}

// endPage is the last value of a backup.
type endPage struct {
	IsEnd     bool     `json:"IsEnd"`
	Omissions []string `json:"Omissions,omitempty"`
}

// AppendEnd completes a backup with the descriptions of what it may lack.
func AppendEnd(output io.Writer, omissions []string) error {
	compressor := gzip.NewWriter(output)
	return errors.Join(json.NewEncoder(compressor).Encode(endPage{IsEnd: true, Omissions: omissions}), compressor.Close())
}

// Describe verifies a backup and counts its contents.
func Describe(input io.Reader) (header Header, totals Totals, err error) {
	header, err = readAllPages(input, func(syncRecords metadata.SyncRecords) error {
		totals.VolumeCount += len(syncRecords.Volumes)
		for _, syncRecord := range syncRecords.Volumes {
			totals.latestRecordUnix = max(totals.latestRecordUnix, syncRecord.Volume.CreatedUnix)
		}
		for _, deleteUnix := range syncRecords.DeleteTimes {
			totals.latestRecordUnix = max(totals.latestRecordUnix, deleteUnix)
		}
		return state.ValidateTombstones(syncRecords.Tombstones)
	}, func(_ tablePage, rows []protocol.TableRow) error {
		totals.TableRowCount += countLiveRows(rows)
		return nil
	})
	totals.KeyCount, totals.UnlistedSite = len(header.Keys), header.UnlistedSite
	return header, totals, err
}

// readFile is readAllPages without the name table.
func readFile(input io.Reader, handle func(metadata.SyncRecords) error) (Header, error) {
	return readAllPages(input, handle, nil)
}

// readAllPages passes each page to its handler, unless handleRows is nil. The pages are verified only once it has returned nil.
func readAllPages(input io.Reader, handleRecords func(metadata.SyncRecords) error, handleRows func(tablePage, []protocol.TableRow) error) (header Header, err error) {
	members := memberReader{input: bufio.NewReader(input)}
	if err := members.openMember(); err != nil {
		return header, fmt.Errorf("file is not a backup: %w", err)
	}
	decoder := json.NewDecoder(&members)
	if err := decoder.Decode(&header); err != nil {
		return header, fmt.Errorf("backup is damaged: %w", err)
	}
	if header.Version < formatVersion1 || header.Version > formatVersion {
		return header, fmt.Errorf("backup has format version %d, this build reads versions %d to %d", header.Version, formatVersion1, formatVersion)
	}
	var hasEnd, hasRows bool
	for {
		var page struct {
			metadata.SyncRecords
			tablePage
			endPage
		}
		if err := decoder.Decode(&page); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return header, fmt.Errorf("backup is damaged: %w", err)
		}
		var rows []protocol.TableRow
		if page.IsEnd {
			hasEnd, header.Omissions = true, page.Omissions
		} else if page.TableRows == nil {
			err = handleRecords(page.SyncRecords)
		} else if hasRows, err = true, header.recordTablePage(page.tablePage); err == nil && handleRows != nil {
			if rows, err = page.decodeRows(); err == nil {
				err = handleRows(page.tablePage, rows)
			}
		}
		if err != nil {
			return header, err
		}
	}
	switch {
	case hasEnd:
	case header.Version != formatVersion1:
		return header, errors.New("backup is damaged: it is truncated")
	case header.ClusterVersion >= cluster.Version4 && members.memberCount == 1 && !hasRows: // an empty table has a member too
		header.Omissions = []string{omittedNames}
	}
	return header, nil
}

// memberReader decompresses a gzip stream, and counts its members.
type memberReader struct {
	input        *bufio.Reader
	decompressor gzip.Reader
	memberCount  int
}

func (r *memberReader) openMember() error {
	if err := r.decompressor.Reset(r.input); err != nil {
		return err
	}
	r.decompressor.Multistream(false)
	r.memberCount++
	return nil
}

func (r *memberReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.decompressor.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = r.openMember()
	}
	return byteCount, err
}

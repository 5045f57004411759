// Package backup saves the part of the directories that the stores cannot supply (keys, volumes and tombstones),
// and restores it after both directories are lost. docs/operate/operations.md has the runbook.
//
// A backup is a gzip stream, whose checksum and length reveal damage and truncation, of JSON values: one Header,
// then any number of metadata.SyncRecords and of tablePage. Placement is not in it, because the stores report their shards.
package backup

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const formatVersion = 1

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
	// ClusterVersion is the committed one, which a restore commits too.
	ClusterVersion cluster.Version `json:"ClusterVersion,omitempty"`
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
	header.Version = formatVersion
	if err := encoder.Encode(header); err != nil {
		return err
	}
	// After a failure the stream gets no end, so that it cannot pass for a complete backup.
	if err := produce(func(syncRecords metadata.SyncRecords) error { return encoder.Encode(syncRecords) }); err != nil {
		return err
	}
	return compressor.Close()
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
	}, func(rows []protocol.TableRow) error {
		totals.TableRowCount += len(rows)
		return nil
	})
	totals.KeyCount, totals.UnlistedSite = len(header.Keys), header.UnlistedSite
	return header, totals, err
}

// readFile is readAllPages without the name table.
func readFile(input io.Reader, handle func(metadata.SyncRecords) error) (Header, error) {
	return readAllPages(input, handle, func([]protocol.TableRow) error { return nil })
}

// readAllPages passes each page to its handler. The pages are verified only once it has returned nil.
func readAllPages(input io.Reader, handleRecords func(metadata.SyncRecords) error, handleRows func([]protocol.TableRow) error) (header Header, err error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return header, fmt.Errorf("file is not a backup: %w", err)
	}
	decoder := json.NewDecoder(decompressor)
	if err := decoder.Decode(&header); err != nil {
		return header, fmt.Errorf("backup is damaged: %w", err)
	}
	if header.Version != formatVersion {
		return header, fmt.Errorf("backup has format version %d, this build reads version %d", header.Version, formatVersion)
	}
	for {
		var page struct {
			metadata.SyncRecords
			tablePage
		}
		if err := decoder.Decode(&page); errors.Is(err, io.EOF) {
			return header, nil
		} else if err != nil {
			return header, fmt.Errorf("backup is damaged: %w", err)
		}
		var rows []protocol.TableRow
		if page.TableRows == nil {
			err = handleRecords(page.SyncRecords)
		} else if rows, err = page.decodeRows(); err == nil {
			err = handleRows(rows)
		}
		if err != nil {
			return header, err
		}
	}
}

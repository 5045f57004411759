package backup

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
)

// CheckReplacement fails if the backup that Save has returned t for is incomplete, or lacks a key of the earlier file.
func (t Totals) CheckReplacement(earlier io.Reader) error {
	if err := CheckComplete(t.Omissions); err != nil {
		return err
	}
	var header Header
	if decompressor, err := gzip.NewReader(earlier); err == nil {
		_ = json.NewDecoder(decompressor).Decode(&header) // a file that is no backup has no keys
	}
	isLost := func(key cluster.Key) bool { return !slices.Contains(t.header.Keys, key) }
	if header.Cluster == t.header.Cluster && slices.ContainsFunc(header.Keys, isLost) {
		return errors.New("the directory lacks one of its keys, and may need its restore")
	}
	return nil
}

package harness

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/history"
)

// contentPrefix identifies an object on a disk by its first bytes. Shorter objects are not searched for.
type contentPrefix [16]byte

// siteContent is one site's share of an object.
type siteContent struct {
	site   string
	prefix contentPrefix
}

func (f shardFile) getPath() string {
	return filepath.Join(f.directory, f.name.String()+volume.DataSuffix)
}

// indexContents scans the data files as the comments of packages volume and needle describe them, so it also finds needles that no index has.
func indexContents(shards map[siteVolume][]shardFile) (map[siteContent][]shardFile, error) {
	const recordAlignment, needleHeaderSize = 512, 48
	index := map[siteContent][]shardFile{}
	for key, files := range shards {
		for _, file := range files {
			data, err := os.ReadFile(file.getPath())
			if err != nil {
				return nil, err
			}
			for block := range slices.Chunk(data, recordAlignment) {
				if len(block) == recordAlignment && string(block[:3]) == "NDL" {
					content := siteContent{key.site, contentPrefix(block[needleHeaderSize:])}
					index[content] = append(index[content], file)
				}
			}
		}
	}
	return index, nil
}

// checkContents requires that no data file holds a deleted object, and that the first needle of each live object has
// full redundancy. For a large object that is a part, which checkRedundancy cannot derive from the ID.
func (c *Cluster) checkContents() error {
	shards, _, err := c.listShards()
	if err != nil {
		return err
	}
	index, err := indexContents(shards)
	if err != nil {
		return err
	}
	live, _ := history.SplitUploads(c.GetEvents())
	deleted, _ := history.ListDeleted(c.GetEvents())
	var failures []error
	for position, upload := range slices.Concat(live, deleted) {
		var prefix contentPrefix
		if _, err := io.ReadFull(upload.Content.NewReader(0, upload.Content.Size), prefix[:]); err != nil {
			continue
		}
		for _, site := range c.Sites {
			files, isLive := index[siteContent{site.Name, prefix}], position < len(live)
			isRedundant := slices.ContainsFunc(files, func(file shardFile) bool {
				return slices.Contains([]int{cluster.NarrowFragments, cluster.WideFragments}, len(shards[siteVolume{site.Name, file.name.Volume}])) ||
					slices.ContainsFunc(files, func(other shardFile) bool { return other.name.Volume == file.name.Volume && other.node != file.node })
			})
			if isLive && !isRedundant {
				failures = append(failures, fmt.Errorf("site %s has the live object %s only in %v", site.Name, upload.ID, files))
			} else if !isLive && len(files) > 0 {
				failures = append(failures, fmt.Errorf("deleted object %s is still in %v", upload.ID, files))
			}
		}
	}
	return errors.Join(failures[:min(len(failures), 10)]...)
}

// verifyChecksums also covers metadata, tombstone files and the needles that no live ID names.
func (c *Cluster) verifyChecksums() error {
	arguments := []string{"verify"}
	for _, node := range c.ListNodes() {
		arguments = append(arguments, node.DataDirectory)
	}
	_, err := c.GetShell().TryCommand(arguments...)
	return err
}

// WaitUntilPurged is WaitUntilRedundant that also requires the deleted objects to have left the disks, and every
// checksum to be valid. No request may be in progress.
func (c *Cluster) WaitUntilPurged() {
	c.T.Helper()
	WaitUntil(c.T, "the disks hold the live objects and no deleted one", func() error {
		if err := c.checkContents(); err != nil {
			return err
		}
		_, err := c.checkRedundancy(map[string]bool{})
		return errors.Join(err, c.verifyChecksums())
	})
}

// ListObjects runs "haystore admin list".
func (c *Cluster) ListObjects() []history.ListedObject {
	listed, err := history.ParseListing(strings.NewReader(c.GetShell().RunCommand("admin", "list")))
	require.NoError(c.T, err)
	return listed
}

// DeleteOrphans checks the listing against the history, and deletes the objects whose ID no client received, as
// docs/reference/admin.md advises. unrecorded is the listing from before the first recorded upload.
func (c *Cluster) DeleteOrphans(unrecorded []history.ListedObject) {
	c.T.Helper()
	var orphans []history.ListedObject
	// The duplicate of a hedged upload is listed for the "some seconds" of docs/reference/admin.md. No other violation may appear at all.
	const duplicateTimeout = 10 * time.Second
	deadline := time.Now().Add(duplicateTimeout)
	WaitUntil(c.T, "every orphan is explained", func() (err error) {
		isOverdue := time.Now().After(deadline)
		listed := slices.DeleteFunc(c.ListObjects(), func(row history.ListedObject) bool { return slices.Contains(unrecorded, row) })
		var violations []history.Violation
		orphans, violations = history.CheckListing(c.GetEvents(), listed)
		for _, violation := range violations {
			err = fmt.Errorf("%v", violation)
			require.ErrorContains(c.T, err, "explains an orphan")
			require.False(c.T, isOverdue, "still listed after %s: %v", duplicateTimeout, err)
		}
		return err
	})
	c.Logf("deleting %d orphans", len(orphans))
	for _, orphan := range orphans {
		c.DeleteObject(c.ListLiveURLs()[0][0], history.Event{ID: orphan.ID})
	}
}

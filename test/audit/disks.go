package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Offsets and sizes from docs/formats.md.
const (
	recordAreaOffset = 4096
	recordAlignment  = 512
	needleHeaderSize = 48
	formOffset       = 4
	fragmentOffset   = 6
	stripeOffset     = 32
	formReplica      = 0
	formParity       = 2
	stripeWidth      = 6
)

// contentPrefix identifies an object on a disk by its first bytes. Shorter objects are not checked.
type contentPrefix [16]byte

// copyFile is a data file as its superblock describes it.
type copyFile struct {
	node, name     string
	form, fragment byte
	stripe         uint64
}

// siteDisks is what the data files of one site hold.
type siteDisks struct {
	name     string
	files    []copyFile
	contents map[contentPrefix][]copyFile
}

func (d *siteDisks) addFile(node, name string, data []byte) {
	if len(data) < recordAreaOffset {
		return
	}
	file := copyFile{node, name, data[formOffset], data[fragmentOffset], binary.LittleEndian.Uint64(data[stripeOffset:])}
	d.files = append(d.files, file)
	for offset := recordAreaOffset; file.form != formParity && offset+recordAlignment <= len(data); offset += recordAlignment {
		if string(data[offset:offset+3]) == "NDL" {
			prefix := contentPrefix(data[offset+needleHeaderSize:])
			d.contents[prefix] = append(d.contents[prefix], file)
		}
	}
}

func readSiteDisks(s site) (*siteDisks, error) {
	disks := &siteDisks{name: s.Name, contents: map[contentPrefix][]copyFile{}}
	for _, node := range s.Nodes {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "disk", "volumes", "*.vol"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			disks.addFile(node.Name, filepath.Base(path), data)
		}
	}
	return disks, nil
}

// isRedundant reports whether holders are replicas on two nodes, or include a fragment of a stripe on six nodes.
func (d *siteDisks) isRedundant(holders []copyFile) bool {
	replicaNodes := map[string]bool{}
	for _, holder := range holders {
		if holder.form == formReplica {
			replicaNodes[holder.node] = true
			continue
		}
		nodes, fragments := map[string]bool{}, map[byte]bool{}
		for _, file := range d.files {
			if file.form != formReplica && file.stripe == holder.stripe {
				nodes[file.node], fragments[file.fragment] = true, true
			}
		}
		if len(nodes) >= stripeWidth && len(fragments) == stripeWidth {
			return true
		}
	}
	return len(replicaNodes) >= 2
}

// checkObjects requires full redundancy for each live object, and no trace of a deleted one.
func (d *siteDisks) checkObjects(objects map[string]*objectState) error {
	var problems []string
	for id, object := range objects {
		var prefix contentPrefix
		if object.content.Size < int64(len(prefix)) {
			continue
		}
		_, _ = object.content.ReadAt(prefix[:], 0)
		holders := d.contents[prefix]
		if object.deleteStart == 0 && !d.isRedundant(holders) {
			problems = append(problems, fmt.Sprintf("live %s is only in %v", id, holders))
		} else if object.deleteAck != 0 && len(holders) > 0 {
			problems = append(problems, fmt.Sprintf("deleted %s is still in %v", id, holders))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	slices.Sort(problems)
	return fmt.Errorf("site %s has %d problems: %s", d.name, len(problems), strings.Join(problems[:min(len(problems), 20)], "; "))
}

// checkDisks must run while no request is in progress. It also verifies every checksum with `haystore verify`.
func (c *devCluster) checkDisks(objects map[string]*objectState) error {
	var problems []error
	arguments := []string{"verify"}
	for _, s := range c.Sites {
		disks, err := readSiteDisks(s)
		if err != nil {
			return err
		}
		problems = append(problems, disks.checkObjects(objects))
		for _, node := range s.Nodes {
			arguments = append(arguments, filepath.Join(node.DataDirectory, "disk"))
		}
	}
	if paths, _ := filepath.Glob(filepath.Join(c.directory, "?-node-*", "disk", "volumes", "*.partial")); len(paths) > 0 {
		problems = append(problems, fmt.Errorf("unfinished files remain: %v", paths))
	}
	_, err := c.runCommand(arguments...)
	return errors.Join(append(problems, err)...)
}

package remotesite

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	peerFileName     = "peers"
	peerChecksumSize = 4
)

// PersistPeers keeps the latest sample in directory until ctx ends. It begins with the saved one, so that a restarted
// gateway reaches the other site's nodes without that site's directory.
func (m *Monitor) PersistPeers(ctx context.Context, fileSystem vfs.FS, directory string) {
	path := filepath.Join(directory, peerFileName)
	saved, err := m.loadPeers(fileSystem, path)
	if current := m.peers.Load(); err == nil && len(*current) == 0 {
		m.peers.CompareAndSwap(current, new(saved))
		m.peersChanged.Notify()
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.logger.Warn("cannot load the peers of the other site", "path", path, "error", err)
	}
	for m.sampled.WaitIndefinitely(ctx); ctx.Err() == nil; m.sampled.WaitIndefinitely(ctx) {
		sample := *m.peers.Load()
		isUnsaved := func(peer cluster.Node) bool {
			return !slices.ContainsFunc(saved, func(other cluster.Node) bool { return other.Endpoint == peer.Endpoint })
		}
		if !slices.ContainsFunc(sample, isUnsaved) {
			continue
		}
		encoded, _ := cbor.Marshal(sample) // its types are all encodable
		encoded = binary.LittleEndian.AppendUint32(encoded, m.computePeerChecksum(encoded))
		if err := errors.Join(vfs.CreateDirectories(fileSystem, directory), vfs.WriteFileAtomically(fileSystem, path, encoded)); err != nil {
			m.logger.Debug("cannot save the peers of the other site", "path", path, "error", err)
			continue
		}
		saved = sample
	}
}

// computePeerChecksum makes the file of another format version or cluster invalid.
func (m *Monitor) computePeerChecksum(encoded []byte) uint32 {
	return needle.UpdateChecksum(0, append([]byte("haystore peers 1 "+m.directory.Client.GetIdentity().Cluster), encoded...))
}

func (m *Monitor) loadPeers(fileSystem vfs.FS, path string) (peers []cluster.Node, err error) {
	contents, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	length := len(contents) - peerChecksumSize
	if length < 0 || binary.LittleEndian.Uint32(contents[length:]) != m.computePeerChecksum(contents[:length]) {
		return nil, errors.New("checksum mismatch")
	}
	err = codec.DecodeMessage(contents[:length], &peers)
	return peers, err
}

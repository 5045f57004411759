package directory

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// bootstrapTimeFileName exists after a bootstrap that was not declared to be the cluster's first.
	bootstrapTimeFileName = "bootstrapped"
	// earlierKeysInterval separates the attempts to commit state.RecordEarlierKeys, and bounds each.
	earlierKeysInterval = time.Second
)

// RecordBootstrapTime follows Bootstrap, unless the cluster is known to have issued no ID.
func RecordBootstrapTime(fileSystem vfs.FS, dataDirectory string, now time.Time) error {
	return vfs.WriteFileAtomically(fileSystem, filepath.Join(dataDirectory, bootstrapTimeFileName), now.UTC().AppendFormat(nil, time.RFC3339))
}

// HasBootstrapFile is also true if the file is unreadable.
func HasBootstrapFile(fileSystem vfs.FS, dataDirectory string) bool {
	_, err := vfs.ReadFile(fileSystem, filepath.Join(dataDirectory, bootstrapTimeFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// MayLackEarlierKeys has no time limit, because a store may stay stopped for any time.
func MayLackEarlierKeys(meta state.Meta, hasBootstrapFile bool) bool {
	if meta.EarlierKeys == state.EarlierKeysUnrecorded {
		return hasBootstrapFile && meta.RebuiltUnix == 0
	}
	return meta.EarlierKeys == state.EarlierKeysPossible
}

// recordEarlierKeys replicates the meaning of the founders' file, which later members lack.
func (l *leader) recordEarlierKeys() {
	for ; l.hasBootstrapFile && l.term.Err() == nil; wakeup.Sleep(l.term, earlierKeysInterval) {
		if meta := l.state.GetMeta(); meta.EarlierKeys != state.EarlierKeysUnrecorded {
			return
		} else if meta.IsImported() {
			_ = l.commitEarlierKeys() // the next iteration repeats it
		}
	}
}

// commitEarlierKeys adopts the answer of the other site, whose keys this directory has imported.
func (l *leader) commitEarlierKeys() error {
	ctx, cancel := context.WithTimeout(l.term, earlierKeysInterval)
	defer cancel()
	peer, err := rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.GetKeys, protocol.Empty{})
	if err != nil {
		return err
	}
	command := state.RecordEarlierKeys{EarlierKeys: state.EarlierKeysAbsent}
	if peer.MayLackEarlierKeys {
		command.EarlierKeys = state.EarlierKeysPossible
	}
	_, err = l.state.Propose(ctx, command)
	return err
}

// confirmNewCluster serves protocol.ConfirmNewCluster.
func (l *leader) confirmNewCluster(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
	_, err := l.state.Propose(ctx, state.RecordEarlierKeys{EarlierKeys: state.EarlierKeysAbsent})
	return protocol.Empty{}, err
}

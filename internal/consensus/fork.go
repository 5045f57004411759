package consensus

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/mipic/haystore/internal/protocol"
)

// A fork is a new group that starts from the state of another. Each founder copies its own database by hard links while
// it applies the same command, so no data crosses the network. The copy's log is empty, as after Bootstrap.

const (
	// forkFileName holds the batch that turns the copy into the new member. Open applies and removes it.
	forkFileName = "fork"
	// ForkSuffix marks a data directory that CreateFork has not finished.
	ForkSuffix = ".fork"
)

// Fork describes a new group. All founders need the same Origin, Founders and EditState.
type Fork struct {
	DataDirectory string
	// Origin is random. It keeps the forks of different histories apart.
	Origin    uint64
	Founders  []protocol.Founder
	EditState func(*pebble.Batch) error
}

// CreateFork is called within StateMachine.Apply, with its batch. It reports whether it has created fork.DataDirectory,
// which it does unless that exists or this disk is not a founder.
func (g *Group) CreateFork(pending *pebble.Batch, fork Fork) (isCreated bool, _ error) {
	s := g.storage
	fileSystem, staging := s.options.FS, fork.DataDirectory+ForkSuffix
	index := slices.IndexFunc(fork.Founders, func(founder protocol.Founder) bool { return founder.ID == s.identity.ID })
	if _, err := fileSystem.Stat(fork.DataDirectory); index < 0 || !errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	initial := membership{Version: 1, Group: groupID{Origin: fork.Origin}}
	for _, founder := range fork.Founders {
		initial.Members = append(initial.Members, memberRecord{ID: founder.ID, Member: Member{Name: founder.Name, Address: founder.Address}, Voter: true})
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(batch.Apply(pending, nil), fork.EditState(batch), batch.DeleteRange([]byte{0}, []byte(keyApplicationStart), nil)); err != nil {
		return false, err
	}
	setInitialRecords(batch, identityRecord{Name: s.identity.Name, ID: s.identity.ID},
		appliedState{Entry: entryID{Term: bootstrapTerm, Index: bootstrapIndex}, Membership: initial})
	steps := []func() error{
		func() error { return fileSystem.RemoveAll(staging) },
		s.db.Flush, // or the copy would have to replay the write-ahead log
		func() error {
			return s.db.Checkpoint(fileSystem.PathJoin(staging, databaseDirectoryName), pebble.WithFlushedWAL())
		},
		func() error {
			return writeSyncedFile(fileSystem, fileSystem.PathJoin(staging, forkFileName), batch.Repr())
		},
		func() error { return syncDirectory(fileSystem, staging) },
		func() error { return fileSystem.Rename(staging, fork.DataDirectory) },
		func() error { return syncDirectory(fileSystem, fileSystem.PathDir(staging)) },
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func writeSyncedFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(content)) // a vfs.File may modify its argument
	return errors.Join(err, file.Sync(), file.Close())
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// finishFork applies the batch of CreateFork, if there is one. A crash before its removal is synced only repeats that.
func (s *pebbleStorage) finishFork(dataDirectory string) error {
	fileSystem := s.options.FS
	path := fileSystem.PathJoin(dataDirectory, forkFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	batch := s.db.NewBatch()
	if err := errors.Join(err, file.Close(), batch.SetRepr(content)); err != nil {
		return errors.Join(err, batch.Close())
	}
	if err := commitBatch(batch, true); err != nil {
		return err
	}
	return errors.Join(fileSystem.Remove(path), syncDirectory(fileSystem, dataDirectory))
}

// hastenFirstElection makes Options.FirstLeader campaign and commit the group's ID without waiting for a tick, and the
// other founders wait for that. It reports whether the core needs a flush.
func (c *core) hastenFirstElection() bool {
	if c.firstLeader == "" || c.node == nil {
		return false
	}
	if c.firstLeader != c.self.Name {
		c.firstLeader = ""
		c.postponeElection(votingTicks)
		return false
	}
	if c.leaderTerm != 0 {
		c.firstLeader = ""
		c.reconcileMembership()
		return true
	}
	readyCount := 1
	for _, known := range c.peers {
		if known.report != nil && !known.report.Recovering {
			readyCount++
		}
	}
	status := c.node.BasicStatus()
	if status.GetTerm() > bootstrapTerm || status.RaftState != raft.StateFollower || readyCount < getQuorumSize(len(c.applied.Membership.Members)) ||
		c.isBelowFloor() || c.withholdsVote() {
		return false
	}
	return c.node.Campaign() == nil
}

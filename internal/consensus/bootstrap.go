package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrAlreadyInitialized is returned by Bootstrap for a data directory that holds a member.
var ErrAlreadyInitialized = errors.New("data directory already holds a member")

// Bootstrap creates the member called name of a new group. It is run once for each of members, with the same
// names in any order, before the first Open. fs is as in Options.
func Bootstrap(fs vfs.FS, dataDirectory, name string, members []Member) (err error) {
	id, applied, err := planBootstrap(name, members)
	if err != nil {
		return err
	}
	storage, err := openStorage(cmp.Or(fs, vfs.Default), dataDirectory, DefaultConfig(), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.db.Close()) }()
	if storage.identity.ID != 0 {
		return fmt.Errorf("%s: %w", dataDirectory, ErrAlreadyInitialized)
	}
	return storage.initialize(name, id, applied)
}

// bootstrapTerm and bootstrapIndex are those of the initial state. It is not in the log, so a member that joins later
// starts from a snapshot.
const bootstrapTerm, bootstrapIndex = 1, 1

// planBootstrap returns the ID of name and the initial state.
func planBootstrap(name string, members []Member) (uint64, appliedState, error) {
	if len(members) > maxMemberCount {
		return 0, appliedState{}, fmt.Errorf("group has %d members, the limit is %d", len(members), maxMemberCount)
	}
	initial := membership{Version: 1}
	origin := fnv.New64a()
	var id uint64
	byName := func(a, b Member) int { return cmp.Compare(a.Name, b.Name) }
	for position, member := range slices.SortedFunc(slices.Values(members), byName) {
		if err := member.validate(); err != nil {
			return 0, appliedState{}, err
		}
		if slices.ContainsFunc(initial.Members, func(other memberRecord) bool {
			return other.Name == member.Name || other.Address == member.Address
		}) {
			return 0, appliedState{}, fmt.Errorf("name %q or address %q is listed twice", member.Name, member.Address)
		}
		record := memberRecord{ID: uint64(position + 1), Member: member, Voter: true}
		initial.Members = append(initial.Members, record)
		_, _ = fmt.Fprintf(origin, "%q", member.Name)
		if member.Name == name {
			id = record.ID
		}
	}
	if id == 0 {
		return 0, appliedState{}, fmt.Errorf("name %q is not among the members %v", name, members)
	}
	initial.Group.Origin = origin.Sum64()
	return id, appliedState{Entry: entryID{Term: bootstrapTerm, Index: bootstrapIndex}, Membership: initial}, nil
}

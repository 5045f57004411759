package volume

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// The index file, with little-endian integers. For an open write replica it is the checkpoint.
//
//	offset size
//	  0     3   magic "HSI"
//	  3     1   format version: 4 with purged needles or an intent, 3 with earlier attempts, and otherwise 2
//	  4     1   1 if records may follow those in the index, otherwise 0
//	  5     3   1 in version 4 if the parts and manifests are unknown, otherwise 0
//	  8     4   State.IntactEnd
//	 12     4   number of bad needles, n
//	 16   128   the superblock
//	144   4*n   the bad needles' sequence numbers, ascending
//	        4   number of parts and manifests, m      \ absent in
//	      4*m   their sequence numbers, ascending     / version 1
//	        4   number of earlier attempts, k         \ from
//	     16*k   needle.EncodeAttempts of those        / version 3 on
//	            contents.appendPurgeState, in version 4
//	            the index, which is empty for a parity fragment
//	 -4     4   CRC32C of all preceding bytes
const (
	indexFileMagic      = "HSI"
	indexFileVersion    = 4
	indexFileHeaderSize = 16 + superblockSize
)

func encodeIndexFile(super superblock, contents *contents) []byte {
	encoded := make([]byte, 0, indexFileHeaderSize+4*(len(contents.badNeedles)+1+len(contents.partsAndManifests))+contents.index.GetEncodedSize()+checksumSize)
	encoded = append(append(encoded, indexFileMagic...), 1, 0, 0, 0, 0)
	if contents.isOpen || contents.hasTornTail { // only the scan after a checkpoint finds a torn block
		encoded[4] = 1
	}
	encoded = endian.AppendUint32(encoded, uint32(contents.intactEnd))
	encoded = endian.AppendUint32(encoded, uint32(len(contents.badNeedles)))
	encoded = append(encoded, super.encode()...)
	encoded = appendSequences(encoded, contents.badNeedles)
	hasPurgeState := contents.purged != nil || contents.intent != nil
	if contents.hasKinds || hasPurgeState {
		encoded[3] = 2
		encoded = appendSequences(endian.AppendUint32(encoded, uint32(len(contents.partsAndManifests))), contents.partsAndManifests)
	}
	if contents.hasKinds && len(contents.earlierAttempts) > 0 || hasPurgeState {
		encoded[3] = 3
		encoded = needle.EncodeAttempts(endian.AppendUint32(encoded, uint32(len(contents.earlierAttempts))), contents.earlierAttempts...)
	}
	if hasPurgeState {
		if encoded[3] = 4; !contents.hasKinds {
			encoded[5] = 1
		}
		encoded = contents.appendPurgeState(encoded)
	}
	return appendChecksum(contents.index.AppendTo(encoded))
}

func appendSequences(encoded []byte, sequences []cluster.Sequence) []byte {
	for _, sequence := range sequences {
		encoded = endian.AppendUint32(encoded, uint32(sequence))
	}
	return encoded
}

// cutSequences decodes sequenceCount ascending sequence numbers, which at least four more bytes must follow.
func cutSequences(encoded []byte, sequenceCount uint32) (sequences []cluster.Sequence, rest []byte, _ error) {
	if 4*int(sequenceCount)+4 > len(encoded) {
		return nil, nil, fmt.Errorf("%w: index file lists %d needles in %d bytes", ErrCorrupt, sequenceCount, len(encoded))
	}
	for number := range int(sequenceCount) {
		sequence := cluster.Sequence(endian.Uint32(encoded[4*number:]))
		if number > 0 && sequence <= sequences[number-1] {
			return nil, nil, fmt.Errorf("%w: index file lists needle %d out of order", ErrCorrupt, sequence)
		}
		sequences = append(sequences, sequence)
	}
	return sequences, encoded[4*int(sequenceCount):], nil
}

func cutAttempts(encoded []byte, attemptCount uint32) (_ []needle.Attempt, rest []byte, _ error) {
	length := needle.AttemptSize * int(attemptCount)
	if length > len(encoded) {
		return nil, nil, fmt.Errorf("%w: index file lists %d attempts in %d bytes", ErrCorrupt, attemptCount, len(encoded))
	}
	return needle.ParseAttempts(encoded[:length]), encoded[length:], nil
}

// parseIndexFile verifies and decodes an index file. The index aliases encoded.
func parseIndexFile(encoded []byte) (superblock, *contents, error) {
	body, err := verifyEnvelope("index file", encoded, indexFileMagic, indexFileVersion, indexFileHeaderSize+checksumSize)
	if err != nil {
		return superblock{}, nil, err
	}
	super, err := parseSuperblock(body[16:])
	if err != nil {
		return superblock{}, nil, err
	}
	parsed := &contents{hasKinds: body[3] > 1 && body[5] == 0, isOpen: body[4] == 1, intactEnd: cluster.Sequence(endian.Uint32(body[8:]))}
	var rest []byte
	parsed.badNeedles, rest, err = cutSequences(body[indexFileHeaderSize:], endian.Uint32(body[12:]))
	if err == nil && body[3] >= 2 {
		parsed.partsAndManifests, rest, err = cutSequences(rest[4:], endian.Uint32(rest))
	}
	if err == nil && body[3] >= 3 {
		parsed.earlierAttempts, rest, err = cutAttempts(rest[4:], endian.Uint32(rest))
	}
	if err == nil && body[3] >= 4 {
		rest, err = parsed.cutPurgeState(rest)
	}
	if err == nil {
		parsed.index, err = parseIndex(rest)
	}
	if err != nil {
		return superblock{}, nil, err
	}
	for _, sequence := range parsed.badNeedles {
		if extent, _ := parsed.index.Locate(sequence); extent.Length == 0 {
			return superblock{}, nil, fmt.Errorf("%w: index file lists bad needle %d without a record", ErrCorrupt, sequence)
		}
	}
	if !super.matchesIndex(parsed.index) || (parsed.isOpen && !super.info.WriteReplica) {
		return superblock{}, nil, fmt.Errorf("%w: index file disagrees with its superblock", ErrCorrupt)
	}
	return super, parsed, nil
}

// parseIndex is index.Parse with this package's class of error.
func parseIndex(encoded []byte) (*index.Index, error) {
	parsed, err := index.Parse(encoded)
	if errors.Is(err, index.ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return parsed, err
}

func (s superblock) matchesIndex(x *index.Index) bool {
	switch {
	case s.isParity():
		return x.GetEnd() == 0
	case s.info.WriteReplica:
		return x.GetFirst() == 0
	}
	return x.GetFirst() == s.getFirst() && x.GetEnd() == s.end && x.GetAreaBytes() == s.areaBytes
}

// readIndexFile loads the index file of the named shard.
func (d *Disk) readIndexFile(name Name) (superblock, *contents, error) {
	encoded, err := vfs.ReadFile(d.fileSystem, d.getPath(name, IndexSuffix))
	if err != nil {
		return superblock{}, nil, err
	}
	super, parsed, err := parseIndexFile(encoded)
	if err == nil {
		err = name.checkMatches(super.info)
	}
	return super, parsed, err
}

// writeIndexFile durably replaces the index file. The records that contents lists as good must be durable.
func (sh *Shard) writeIndexFile(contents *contents) error {
	return sh.writeIndexFilePaced(contents, transferUnpaced)
}

func (sh *Shard) writeIndexFilePaced(contents *contents, pace boundPacer) error {
	if err := sh.replaceIndexFile(contents, pace); err != nil {
		return err
	}
	return pace.runOperation(iosched.SyncAccess, sh.disk.syncDirectory)
}

// replaceIndexFile does not sync the directory, so a power loss may restore the old file.
func (sh *Shard) replaceIndexFile(contents *contents, pace boundPacer) error {
	fileSystem, path := sh.disk.fileSystem, sh.disk.getPath(sh.getName(), IndexSuffix)
	err := sh.createIndexFile(path+vfs.PartialSuffix, contents, pace, vfs.File.Sync)
	if err == nil {
		err = fileSystem.Rename(path+vfs.PartialSuffix, path)
	}
	if err != nil {
		return errors.Join(err, vfs.RemoveIfExists(fileSystem, path+vfs.PartialSuffix))
	}
	return nil
}

// createIndexFile writes a new file at path, and then passes it to syncFile.
func (sh *Shard) createIndexFile(path string, contents *contents, pace boundPacer, syncFile func(vfs.File) error) error {
	if err := vfs.RemoveIfExists(sh.disk.fileSystem, path); err != nil {
		return err
	}
	file, err := sh.disk.fileSystem.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	if err = pace.writeScattered(file, 0, encodeIndexFile(sh.super, contents)); err == nil {
		err = pace.runOperation(iosched.SyncAccess, func() error { return syncFile(file) })
	}
	return errors.Join(err, file.Close())
}

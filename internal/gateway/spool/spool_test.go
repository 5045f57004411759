package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestFileReturnsItsBytesAndHasNoName(t *testing.T) {
	s, random := New(vfs.OS{}, t.TempDir(), 1<<20, nil), rand.New(rand.NewPCG(1, 1))
	for seed := range uint64(100) {
		content := needletest.GenerateContent(seed, random.IntN(4)*blockSize+random.IntN(3))
		file, err := s.CreateFile(len(content) + random.IntN(2))
		require.NoError(t, err)
		split := random.IntN(len(content) + 1)
		require.NoError(t, file.WritePieces(content[:split/2], content[split/2:split]))
		require.NoError(t, file.FillFrom(iotest.DataErrReader(bytes.NewReader(content[split:]))))
		names, err := s.fileSystem.ListDirectory(s.directory)
		require.NoError(t, err)
		require.Empty(t, names)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual), "seed %d", seed)
		file.Close()
	}
}

func TestStartRemovesTheBytesThatAPowerLossHasLeft(t *testing.T) {
	fileSystem := vfs.NewMemory()
	require.NoError(t, vfs.WriteFileAtomically(fileSystem, "/"+fileName, []byte("photo")))
	New(fileSystem, "/", 100, nil)
	names, err := fileSystem.ListDirectory("/")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestDamagedBlockIsNotReturned(t *testing.T) {
	for _, damage := range []func(vfs.File) error{
		func(file vfs.File) error { return file.WriteAt(blockSize+1, []byte{1}) },
		func(file vfs.File) error { return file.Truncate(blockSize) },
	} {
		file, err := New(vfs.OS{}, t.TempDir(), 1<<20, nil).CreateFile(2 * blockSize)
		require.NoError(t, err)
		require.NoError(t, file.WritePieces(make([]byte, 2*blockSize)))
		require.NoError(t, damage(file.file))
		intact, err := io.ReadAll(file)
		require.ErrorIs(t, err, needle.ErrCorrupt)
		require.Len(t, intact, blockSize)
		file.Close()
	}
}

func TestSpoolIsBoundedByItsSizeAndByTheFreeSpace(t *testing.T) {
	s := New(vfs.OS{}, t.TempDir(), 100, nil)
	file, err := s.CreateFile(60)
	require.NoError(t, err)
	defer file.Close()
	_, err = s.CreateFile(41)
	require.ErrorIs(t, err, ErrFull)
	_, err = New(vfs.OS{}, t.TempDir(), 1<<60, nil).CreateFile(1 << 59)
	require.ErrorIs(t, err, ErrFull)
}

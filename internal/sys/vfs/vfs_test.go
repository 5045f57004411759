package vfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/sys/buffer"
)

func runOnEachFS(t *testing.T, test func(t *testing.T, fileSystem FS, directory string)) {
	t.Run("os", func(t *testing.T) { test(t, OS{}, t.TempDir()) })
	t.Run("memory", func(t *testing.T) { test(t, NewMemory(), "/") })
	t.Run("hooked", func(t *testing.T) { test(t, WithHook(NewMemory(), func(Operation) error { return nil }), "/") })
}

func createFile(t *testing.T, fileSystem FS, path string, flags OpenFlags) File {
	file, err := fileSystem.Open(path, Create|flags)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestDirectoryOperations(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fileSystem FS, directory string) {
		nested := filepath.Join(directory, "a", "b")
		first, second := filepath.Join(nested, "first"), filepath.Join(nested, "second")
		_, err := fileSystem.Open(first, Create)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, CreateDirectories(fileSystem, nested))
		require.NoError(t, CreateDirectories(fileSystem, nested))
		require.NoError(t, WriteFileAtomically(fileSystem, second, []byte("old")))
		file := createFile(t, fileSystem, first, 0)
		_, err = fileSystem.Open(first, Create)
		require.ErrorIs(t, err, fs.ErrExist)
		names, err := fileSystem.ListDirectory(nested)
		require.NoError(t, err)
		require.Equal(t, []string{"first", "second"}, names)
		require.ErrorIs(t, fileSystem.Remove(nested), syscall.ENOTEMPTY)

		require.NoError(t, fileSystem.Rename(first, second))
		require.NoError(t, file.WriteAt(0, []byte("newer")))
		size, err := fileSystem.GetSize(second)
		require.NoError(t, err)
		require.EqualValues(t, 5, size)
		require.NoError(t, fileSystem.Remove(second))
		require.ErrorIs(t, fileSystem.Remove(second), fs.ErrNotExist)
		_, err = file.ReadAt(make([]byte, 5), 0)
		require.NoError(t, err, "a removed file stays readable")
		require.NoError(t, file.DropCache())
		require.NoError(t, file.Close())
		require.ErrorIs(t, file.Sync(), fs.ErrClosed)
		require.ErrorIs(t, file.Close(), fs.ErrClosed)

		usage, err := fileSystem.GetUsage(nested)
		require.NoError(t, err)
		require.True(t, usage.AvailableBytes > 0 && usage.AvailableBytes <= usage.TotalBytes)
	})
}

func TestLockHasOneHolder(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fileSystem FS, directory string) {
		path := filepath.Join(directory, "lock")
		for range 2 {
			lock, err := fileSystem.Lock(path)
			require.NoError(t, err)
			_, err = fileSystem.Lock(path)
			require.ErrorIs(t, err, ErrLocked)
			require.NoError(t, lock.Close())
		}
	})
}

func TestFilesBehaveLikeByteSlices(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fileSystem FS, directory string) {
		file := createFile(t, fileSystem, filepath.Join(directory, "file"), Random)
		rapid.Check(t, func(r *rapid.T) {
			require.NoError(r, file.Truncate(0))
			var model []byte
			extendModel := func(size int) { model = append(model, make([]byte, max(size-len(model), 0))...) }
			position := rapid.IntRange(0, 3*pageSize)
			r.Repeat(map[string]func(*rapid.T){
				"write": func(r *rapid.T) {
					offset := position.Draw(r, "offset")
					piece := bytes.Repeat([]byte{rapid.Byte().Draw(r, "value")}, position.Draw(r, "length"))
					require.NoError(r, file.WriteAt(int64(offset), piece, nil, []byte("end")))
					extendModel(offset + len(piece) + 3)
					copy(model[offset:], append(piece, "end"...))
				},
				"truncate": func(r *rapid.T) {
					size := position.Draw(r, "size")
					require.NoError(r, file.Truncate(int64(size)))
					extendModel(size)
					model = model[:size]
				},
				"allocate": func(r *rapid.T) {
					offset := position.Draw(r, "offset")
					require.NoError(r, file.Allocate(int64(offset), 100))
					extendModel(offset + 100)
				},
				"": func(r *rapid.T) {
					actual := make([]byte, len(model)+1)
					count, err := file.ReadAt(actual, 0)
					require.Equal(r, io.EOF, err)
					require.True(r, bytes.Equal(model, actual[:count]))
					require.Equal(r, ErrWouldBlock, file.TryReadAt(actual, 0))
					clear(actual)
					if err := file.TryReadAt(actual[:count], 0); !errors.Is(err, ErrWouldBlock) {
						require.True(r, err == nil && bytes.Equal(model, actual[:count]))
					}
				},
			})
		})
	})
}

func TestWriteTakesMorePiecesThanOneSystemCall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	expected := bytes.Repeat([]byte("0123456789"), maxVectorLength)
	require.NoError(t, createFile(t, OS{}, path, 0).WriteAt(0, slices.Collect(slices.Chunk(expected, 3))...))
	actual, err := ReadFile(OS{}, path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSkipBytesResumesShortWrite(t *testing.T) {
	pieces := [][]byte{[]byte("ab"), nil, []byte("cde")}
	for count := range 6 {
		require.Equal(t, "abcde"[count:], string(bytes.Join(skipBytes(pieces, count), nil)))
	}
}

func TestDirectReadStopsAtUnalignedEndOfFile(t *testing.T) {
	runOnEachFS(t, func(t *testing.T, fileSystem FS, directory string) {
		file := createFile(t, fileSystem, filepath.Join(directory, "file"), Direct)
		data := buffer.Get(2 * DirectAlignment).Bytes
		require.NoError(t, file.WriteAt(0, data))
		require.NoError(t, file.Truncate(DirectAlignment+7))
		count, err := file.ReadAt(data, 0)
		require.Equal(t, io.EOF, err)
		require.Equal(t, DirectAlignment+7, count)
	})
}

func TestMemoryEnforcesAlignmentAccessModeAndCapacity(t *testing.T) {
	memory := NewMemory()
	memory.SetCapacity(DirectAlignment)
	file := createFile(t, memory, "file", Direct)
	data := buffer.Get(2 * DirectAlignment).Bytes
	require.ErrorIs(t, file.WriteAt(512, data[:DirectAlignment]), syscall.EINVAL)
	require.ErrorIs(t, file.WriteAt(0, data[512:512+DirectAlignment]), syscall.EINVAL)
	require.ErrorIs(t, file.WriteAt(0, data), syscall.ENOSPC)
	require.NoError(t, file.WriteAt(0, data[:DirectAlignment]))
	reader, err := memory.Open("file", ReadOnly)
	require.NoError(t, err)
	require.ErrorIs(t, reader.WriteAt(0, data[:1]), syscall.EBADF)
}

func TestPowerLossKeepsSyncedStateAndAnySubsetOfSectors(t *testing.T) {
	memory := NewMemory()
	file := createFile(t, memory, "file", 0)
	require.NoError(t, file.WriteAt(0, bytes.Repeat([]byte("a"), 2*sectorSize)))
	require.NoError(t, file.Sync())
	_, err := memory.CloneAfterPowerLoss(0, 0).GetSize("file")
	require.ErrorIs(t, err, fs.ErrNotExist, "the directory was not synced")
	require.NoError(t, memory.SyncDirectory("/"))
	require.NoError(t, file.WriteAt(sectorSize, bytes.Repeat([]byte("b"), 3*sectorSize)))

	describeSectors := func(seed uint64, probability float64) (description string) {
		contents, err := ReadFile(memory.CloneAfterPowerLoss(seed, probability), "file")
		require.NoError(t, err)
		for sector := range slices.Chunk(contents, sectorSize) {
			require.Equal(t, sectorSize, bytes.Count(sector, sector[:1]), "a sector is atomic")
			description += string(max(sector[0], '0'))
		}
		return description
	}
	require.Equal(t, "aa", describeSectors(0, 0))
	require.Equal(t, "abbb", describeSectors(0, 1))
	var outcomes []string
	for seed := range uint64(200) {
		outcomes = append(outcomes, describeSectors(seed, 0.5))
		require.Equal(t, outcomes[seed], describeSectors(seed, 0.5))
	}
	slices.Sort(outcomes)
	require.Equal(t, []string{"aa", "aa00", "aa0b", "aab0", "aabb", "ab", "ab00", "ab0b", "abb0", "abbb"}, slices.Compact(outcomes))
}

func TestAtomicWriteSurvivesPowerLossAndErrorAtEveryOperation(t *testing.T) {
	const path = "/a/b/file"
	oldContents, newContents := bytes.Repeat([]byte("o"), 3000), bytes.Repeat([]byte("n"), 2000)
	for failAt, count := 1, 1; failAt <= count+1; failAt++ {
		memory := NewMemory()
		require.NoError(t, CreateDirectories(memory, filepath.Dir(path)))
		require.NoError(t, WriteFileAtomically(memory, path, oldContents))
		requireOneOf := func(allowed ...[]byte) {
			for seed := range uint64(20) {
				actual, err := ReadFile(memory.CloneAfterPowerLoss(seed, 0.5), path)
				require.NoError(t, err)
				require.Contains(t, allowed, actual)
			}
		}
		count = 0
		err := WriteFileAtomically(WithHook(memory, func(Operation) error {
			requireOneOf(oldContents, newContents)
			if count++; count == failAt {
				return syscall.EIO
			}
			return nil
		}), path, newContents)
		if failAt > count {
			require.NoError(t, err)
			requireOneOf(newContents)
			return
		}
		require.ErrorIs(t, err, syscall.EIO)
		requireOneOf(oldContents, newContents)
		_, err = memory.GetSize(path + PartialSuffix)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

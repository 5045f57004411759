package operations

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
	"github.com/mipic/haystore/test/harness"
)

func TestRunbookDeletedObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, ctx := c.GetShell(), t.Context()
	store, err := client.New(client.Options{URLs: harness.ListURLs(c.Sites[0].Nodes[:1]), Token: c.GetDescription().Token, DisableDirectReads: true})
	require.NoError(t, err)
	contents := map[client.ID][]byte{}
	putObject := func(size int) client.ID {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		info, err := store.Put(ctx, bytes.NewReader(content), "image/x-custom")
		require.NoError(t, err)
		contents[info.ID] = content
		return info.ID
	}
	isOnDisk := func(text []byte) bool {
		for _, node := range c.ListNodes() {
			paths, _ := harness.ListFiles(node)
			for _, path := range append(paths, c.GetLogPath(node.Name)) {
				if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
					return true
				}
			}
		}
		return false
	}
	image, clip, illegal, live := putObject(1000), putObject(17<<20), putObject(1000), putObject(1000)
	errs := store.DeleteBatch(ctx, append(slices.Repeat([]client.ID{image}, client.MaxDeleteBatch), client.ID(fakegateway.FormatID(1, nil)), clip))
	require.NoError(t, errors.Join(errs[:client.MaxDeleteBatch]...))
	require.ErrorIs(t, errs[client.MaxDeleteBatch], client.ErrNotFound)
	require.NoError(t, errs[client.MaxDeleteBatch+1])

	c.SetLinkCut([2]bool{true, true})
	shell.RequireRefusal(string(illegal)+",pending,", "admin", "takedown", fakegateway.FormatID(1, nil), string(illegal), "--url", c.Sites[0].Nodes[0].URL, "--token", c.GetDescription().AdminToken)
	_, err = store.Head(ctx, illegal)
	require.ErrorIs(t, err, client.ErrNotFound)
	c.SetLinkCut([2]bool{})
	c.WaitUntilRecovered()
	remote, err := client.New(client.Options{URLs: harness.ListURLs(c.Sites[1].Nodes)})
	require.NoError(t, err)
	harness.WaitUntil(t, "the other site has the takedown", func() error {
		if _, err := remote.Head(ctx, illegal); !errors.Is(err, client.ErrNotFound) {
			return errors.Join(errors.New("the object is not deleted"), err)
		}
		return nil
	})
	shell.RequireRefusal("taken down", "admin", "recover", string(illegal))
	require.Contains(t, shell.RunCommand("admin", "takedown", string(illegal)), ",deleted,")

	require.Empty(t, shell.RunCommand("admin", "recover", "--since", "1h", "--deleted-by", "another-token", "--dry-run"))
	rows := regexp.MustCompile(`(?m)^(\w+-\w+),(\w+-\w+)$`).FindAllStringSubmatch(shell.RunCommand("admin", "recover", "--since", "1h"), -1)
	require.Len(t, rows, 2)
	erased := []string{string(illegal)}
	for _, row := range rows {
		reader, err := store.Get(ctx, client.ID(row[2]))
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.True(t, bytes.Equal(contents[client.ID(row[1])], content))
		require.Equal(t, "image/x-custom", reader.ContentType)
		_, err = store.Head(ctx, client.ID(row[1]))
		require.ErrorIs(t, err, client.ErrNotFound)
		require.False(t, isOnDisk([]byte(row[1])), "no log has a usable ID")
		erased = append(erased, row[1:]...)
	}

	listPath := c.GetFilePath("account.csv")
	require.NoError(t, os.WriteFile(listPath, []byte(strings.Join(erased, "\n")), 0o600))
	shell.RunCommand("delete", listPath)
	shell.RequireRefusal("5 of 5 objects are not erased", "admin", "erasure-status", listPath)
	require.True(t, isOnDisk(contents[clip][:32]))
	shell.RunCommand("admin", "seal", "--all", "--wait")
	shell.RunCommand("admin", "compact", string(clip[:16]), "--wait")
	waitForPurge := func(argument string) {
		harness.WaitUntil(t, "the bytes are erased", func() error {
			_, err := shell.TryCommand("admin", "erasure-status", argument)
			return err
		})
	}
	if _, err := shell.TryCommand("admin", "erasure-status", string(clip)); err == nil {
		for offset := 0; offset < len(contents[clip]); offset += 4 << 20 {
			require.False(t, isOnDisk(contents[clip][offset:offset+32]), "an erased manifest alone is no proof for the part at offset %d", offset)
		}
	}
	shell.RunCommand("admin", "compact", "--all", "--purge-trash", "--wait")
	waitForPurge(listPath)
	for id, content := range contents {
		require.Equal(t, id == live, isOnDisk(content[:32]))
	}
	shell.RequireRefusal("1 of 1", "admin", "erasure-status", string(live))
	shell.RequireRefusal("erased", "admin", "recover", string(image))
}

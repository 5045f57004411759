package main

import (
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/cli/transfer"
	"github.com/mipic/haystore/internal/sys/machine"
)

// Uploads and deletes wait for the other site, so they need more requests in flight than reads do.
const (
	defaultWriteParallelism = 1024
	defaultReadParallelism  = 64
	// descriptorsPerTask covers a file, its directory, a request with two hedges, and an idle connection.
	descriptorsPerTask = 6
)

// transferFlags are shared by put, get and delete.
type transferFlags struct {
	// usesAdminToken gives access to the objects of every tenant.
	usesAdminToken bool
	connection     cli.ConnectionFlags
	parallelism    int
}

func (f *transferFlags) register(command *cobra.Command, defaultParallelism int) {
	f.connection.RegisterFlags(command)
	command.Flags().IntVarP(&f.parallelism, "parallel", "p", defaultParallelism, "most objects in flight")
}

func (f *transferFlags) createBatch(command *cobra.Command) (transfer.Batch, error) {
	if f.parallelism < 1 {
		return transfer.Batch{}, fmt.Errorf("--parallel is %d, expected at least 1", f.parallelism)
	}
	cluster, err := f.connection.LoadCluster()
	if err != nil {
		return transfer.Batch{}, err
	}
	maxTaskCount := max(1, machine.GetDescriptorLimit()/descriptorsPerTask-1)
	options := client.Options{URLs: cluster.Sites[0].GetNodeURLs(), Token: cluster.Token, Transport: newTransferTransport(maxTaskCount)}
	options.MaxRequestsInFlight = min(f.parallelism, maxTaskCount)
	if f.usesAdminToken {
		options.Token = cluster.AdminToken
	}
	for _, site := range cluster.Sites[1:] {
		options.FallbackURLs = append(options.FallbackURLs, site.GetNodeURLs()...)
	}
	store, err := client.New(options)
	messages := command.ErrOrStderr()
	return transfer.Batch{
		Client: store, HasToken: options.Token != "", Parallelism: min(f.parallelism, maxTaskCount), Messages: messages, ShowsProgress: isTerminal(messages),
	}, err
}

// newTransferTransport keeps at most maxIdleCount idle connections, however many gateways there are.
func newTransferTransport(maxIdleCount int) *http.Transport {
	transport := client.NewTransport()
	transport.MaxIdleConns = maxIdleCount
	return transport
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

// readEntries resolves arguments that are IDs, object URLs, files with lists, or "-" for a list on standard input.
// It reads all of them before anything is acted on. It refuses an empty list, which a failed export leaves.
func readEntries(command *cobra.Command, arguments []string, handleTitle transfer.TitleHandler) (entries []transfer.Entry, err error) {
	for _, argument := range arguments {
		listed, err := readArgument(command, argument, handleTitle)
		if err != nil {
			return nil, err
		} else if len(listed) == 0 {
			return nil, fmt.Errorf("the list %q has no IDs", argument)
		}
		entries = append(entries, listed...)
	}
	return entries, nil
}

func newTitleReporter(command *cobra.Command) transfer.TitleHandler {
	return func(text string) error {
		fmt.Fprintf(command.ErrOrStderr(), "skipped as a title: %.200q\n", text)
		return nil
	}
}

func readArgument(command *cobra.Command, argument string, handleTitle transfer.TitleHandler) ([]transfer.Entry, error) {
	if id, err := client.ParseID(argument); err == nil {
		return []transfer.Entry{{ID: id}}, checkIDArgument(command, argument, id)
	}
	name, input := "standard input", command.InOrStdin()
	if argument != "-" {
		file, err := os.Open(argument)
		if err != nil {
			return nil, fmt.Errorf("argument is neither an object ID nor a readable list: %w", err)
		}
		defer file.Close()
		name, input = argument, file
	}
	entries, err := transfer.ReadListWithTitleHandler(input, handleTitle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for index := range entries {
		entries[index].ListName = name
	}
	return entries, nil
}

// checkIDArgument refuses an ID that also names a file, such as ID.csv, unless that file is a download of the object.
func checkIDArgument(command *cobra.Command, argument string, id client.ID) error {
	if info, err := os.Stat(argument); err == nil && !info.IsDir() && !isSameFile(command.OutOrStdout(), info) && !isObjectCopy(argument, info, id) {
		// A power loss leaves a download empty, or with its full size and other bytes.
		if mayOverwrite, _ := command.Flags().GetBool("overwrite"); mayOverwrite && argument == string(id) && (info.Size() == 0 || info.Size() == id.GetSize()) {
			return nil
		}
		return fmt.Errorf(`%s is both an object ID and a file; write "- < %[1]s" for the list in the file, or /v1/objects/%s for the object`, argument, id)
	}
	return nil
}

func isSameFile(output io.Writer, info os.FileInfo) bool {
	file, _ := output.(*os.File)
	outputInfo, err := file.Stat()
	return err == nil && os.SameFile(outputInfo, info)
}

// isObjectCopy is false for an empty file, which is also an empty list.
func isObjectCopy(path string, info os.FileInfo, id client.ID) bool {
	if info.Size() == 0 || info.Size() != id.GetSize() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return id.Verify(file) == nil
}

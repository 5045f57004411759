package harness

import (
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
)

// namespaceVariable is set in the process that RunInNetworkNamespace starts.
const namespaceVariable = "TEST_HAS_NETWORK_NAMESPACE"

// Network is the loopback network of a namespace that only one test uses.
type Network struct{}

// RunInNetworkNamespace repeats a top-level test or benchmark in a process with its own network namespace, and calls run
// only there. It skips the test without root or the ip command.
func RunInNetworkNamespace(t testing.TB, run func(Network)) {
	if os.Getenv(namespaceVariable) != "" {
		// The table of local addresses has to follow the rules of DropReplies.
		require.NoError(t, runIPCommands("link set lo up mtu 1500\nrule add pref 100 lookup local\nrule delete pref 0\n"))
		run(Network{})
		return
	}
	if _, err := exec.LookPath("ip"); err != nil || testing.Short() {
		t.Skip("needs the ip command, and starts processes")
	}
	arguments := []string{"-test.v", "-test.parallel=16", "-test.run=^" + t.Name() + "$"}
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		_, variants, _ := strings.Cut(flag.Lookup("test.bench").Value.String(), "/")
		arguments = slices.Concat(os.Args[1:], []string{"-test.run=^$", "-test.bench=^" + t.Name() + "$/" + variants})
	}
	command := exec.Command(os.Args[0], arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	err := command.Run()
	if errors.Is(err, os.ErrPermission) {
		t.Skip("creating a network namespace needs root")
	}
	require.NoError(t, err)
}

// DropReplies drops every packet from the HTTP ports of gateways, which then look like machines without power.
// It lasts until t ends, since a later test may get the same ports.
func (Network) DropReplies(t testing.TB, gateways ...clusterfile.Process) error {
	var commands strings.Builder
	for _, gateway := range gateways {
		parsed, err := url.Parse(gateway.URL)
		if err != nil {
			return err
		}
		fmt.Fprintf(&commands, "rule add pref 1 ipproto tcp sport %s blackhole\n", parsed.Port())
	}
	t.Cleanup(func() {
		require.NoError(t, runIPCommands(strings.ReplaceAll(commands.String(), "rule add", "rule delete")))
	})
	return runIPCommands(commands.String())
}

func runIPCommands(commands string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, output)
	}
	return nil
}

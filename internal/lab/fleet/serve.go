package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/compare"
	"github.com/mipic/haystore/internal/lab/devcluster"
	machinelimits "github.com/mipic/haystore/internal/sys/machine"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	pollInterval = 100 * time.Millisecond
	pollTimeout  = 5 * time.Second
)

func (o *options) measureCosts(context.Context, []string) error {
	m, err := o.findMachine(nodeRole)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(o.dataDirectory, 0o700); err != nil {
		return err
	}
	costs, err := compare.MeasureRequestCosts(o.dataDirectory, 2*runtime.NumCPU())
	if err != nil {
		return err
	}
	return o.saveRecord(m.getName()+costsSuffix, costs)
}

// runServer restarts no process, so that a fault lasts. A second run with the same --data resumes the machine.
func (o *options) runServer(ctx context.Context, _ []string) error {
	m, err := o.findMachine(nodeRole, directoryRole)
	if err != nil {
		return err
	}
	start, processes, s := time.Now(), o.layout.listProcesses(m), &sampler{}
	if m.Role == nodeRole {
		listener, err := net.Listen("tcp", joinAddress(m.getListenHost(), o.layout.getPort(m.Site, echoPortOffset)))
		if err != nil {
			return err
		}
		defer listener.Close()
		go serveEcho(ctx, listener)
		go func() {
			if waitForUploads(ctx, processes) == nil {
				s.readyTime.Store(int64(time.Since(start)))
			}
		}()
	}
	for _, p := range processes {
		pid, stop, err := o.startProcess(ctx, m, p)
		if err != nil {
			return err
		}
		defer stop(syscall.SIGKILL) // a graceful stop would first drain each node
		if s.pids = append(s.pids, pid); m.Role == nodeRole {
			s.urls = append(s.urls, p.getURL())
		}
	}
	return o.sampleMachine(ctx, m, s)
}

// countNodesOnHardware returns how many nodes share a node's cores and memory.
func (l layout) countNodesOnHardware() int {
	if l.IsLocal {
		return l.NodesPerMachine * len(l.listMachines(nodeRole, 0, 1))
	}
	return l.NodesPerMachine
}

// buildFlags returns the flags of the haystore process p.
func (o *options) buildFlags(m machine, p process) []string {
	settings := []string{
		"name=" + p.name, "data_dir=" + filepath.Join(o.dataDirectory, p.name), "security.allow_plain_http=true",
		"http_listen=" + joinAddress(m.getListenHost(), p.httpPort),
		"rpc_listen=" + joinAddress(m.getListenHost(), p.httpPort+1), "rpc_address=" + p.getRPCAddress(),
	}
	if o.layout.IsLocal {
		settings = append(settings, "link_proxy="+o.layout.getLinkAddress(m.Site))
	}
	if m.Role == directoryRole {
		settings = append(settings, "directory.volume_size=256MiB",
			"directory.member_names="+o.layout.joinMembers(m.Site, func(member process) string { return member.name }))
		settings = append(settings, o.directorySettings...)
	} else {
		memoryLimit := min(max(machinelimits.GetMemoryLimit()/units.Bytes(o.layout.countNodesOnHardware()), units.GiB), 2*units.GiB)
		settings = append(settings, "machine="+m.getName(), "url="+p.getURL(), fmt.Sprintf("memory_limit=%dMiB", memoryLimit/units.MiB), "store.cache_size=128MiB")
		if o.layout.RackSize > 0 {
			settings = append(settings, fmt.Sprint("rack=", siteNames[m.Site], "-rack-", m.Index/o.layout.RackSize))
		}
		settings = append(settings, o.nodeSettings...)
	}
	flags := []string{"--config", o.getSecretPath(m.Site, m.Role, m.Role+".toml")}
	for _, setting := range settings {
		flags = append(flags, "--set", setting)
	}
	return flags
}

// startProcess writes NAME.log and NAME.pid beside the process's data directory.
func (o *options) startProcess(ctx context.Context, m machine, p process) (pid int, stop func(syscall.Signal), err error) {
	path, flags := filepath.Join(o.dataDirectory, p.name), o.buildFlags(m, p)
	_, statErr := os.Stat(path)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return 0, nil, err
	}
	if m.Role == directoryRole && statErr != nil {
		if err := o.runHaystore(ctx, append([]string{directoryRole, "bootstrap", "--new-cluster"}, flags...)...); err != nil {
			return 0, nil, errors.Join(err, os.RemoveAll(path))
		}
	}
	command := exec.Command(o.haystorePath, append([]string{m.Role}, flags...)...)
	if m.Role == nodeRole || o.layout.IsLocal {
		// A GOMAXPROCS of the caller comes later in the list and wins.
		command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/o.layout.countNodesOnHardware()))}, os.Environ()...)
	}
	if stop, err = devcluster.StartProcess(p.name, command, path+".log", func(err error) { log.Print(err) }); err != nil {
		return 0, nil, err
	}
	return command.Process.Pid, stop, os.WriteFile(path+".pid", []byte(strconv.Itoa(command.Process.Pid)), 0o644)
}

// fetchBody sends a GET request with an optional token, and expects status 200.
func fetchBody(ctx context.Context, url, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if request.Close = true; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d: %.200s", url, response.StatusCode, body)
	}
	return body, err
}

// repeatUntilSuccess returns the last error of check if ctx ends first.
func repeatUntilSuccess(ctx context.Context, check func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
		err := check(attemptContext)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		wakeup.Sleep(ctx, pollInterval)
	}
}

func waitForUploads(ctx context.Context, nodes []process) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			return repeatUntilSuccess(ctx, func(ctx context.Context) error {
				_, err := fetchBody(ctx, node.getURL()+"/readyz/uploads", "")
				return err
			})
		})
	}
	return group.Wait()
}

// waitUntilReady also waits for the commit of the cluster version, so that a run measures the build's newest protocols.
func (o *options) waitUntilReady(ctx context.Context, _ []string) error {
	ctx, cancel := context.WithTimeout(ctx, o.waitTimeout)
	defer cancel()
	adminToken, err := o.readToken(0, "admin-tokens")
	if err != nil {
		return err
	}
	nodes := o.layout.listProcesses(o.layout.listMachines(nodeRole, 0, 1)...)
	if err = waitForUploads(ctx, nodes); err == nil {
		err = repeatUntilSuccess(ctx, func(ctx context.Context) error {
			return devcluster.CheckInventories(ctx, nodes[0].getURL(), adminToken, o.layout.describeSites())
		})
	}
	if err != nil {
		return fmt.Errorf("cluster is not ready within --wait-timeout %v: %w", o.waitTimeout, err)
	}
	return nil
}

func (o *options) saveProfiles(ctx context.Context, _ []string) error {
	m, machineErr := o.findMachine(nodeRole, directoryRole)
	start, startErr := o.getStartTime()
	adminToken, tokenErr := o.readToken(m.Site, "admin-tokens")
	if err := errors.Join(machineErr, startErr, tokenErr, os.MkdirAll(o.resultDirectory, 0o755)); err != nil {
		return err
	}
	wakeup.Sleep(ctx, time.Until(start))
	ctx, cancel := context.WithTimeout(ctx, o.profileDuration+30*time.Second)
	defer cancel()
	var group errgroup.Group
	for _, p := range o.layout.listProcesses(m) {
		group.Go(func() error {
			profile, err := fetchBody(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", p.getURL(), o.profileDuration.Seconds()), adminToken)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(o.resultDirectory, o.runName+"."+p.name+".pprof"), profile, 0o644)
		})
	}
	return group.Wait()
}

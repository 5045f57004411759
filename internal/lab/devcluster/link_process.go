package devcluster

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/discovery"
)

// LinkCommand is the subcommand of "haystore dev" that must call RunLink, with the flags --dir, --shard and --rtt.
const LinkCommand = "run-link"

// RunLink runs one shard of the link of the cluster in directory. It returns when ctx ends or another shard fails.
func RunLink(ctx context.Context, directory string, shard int, roundTrip time.Duration) error {
	shards := linkShards{conditions: link.Conditions{RoundTrip: roundTrip}}
	emulator := &shards.emulator
	loaded, err := loadLinkTargets(emulator, directory)
	if err != nil {
		return err
	}
	_, adminToken, err := readTokens(directory)
	if err != nil {
		return err
	}
	var proxies sync.WaitGroup
	defer proxies.Wait()
	parent := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if shard == 0 {
		if err := shards.startMissingShards(ctx, loaded, directory, adminToken, cancel); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	for _, site := range Sites {
		listener, err := net.Listen("tcp", loaded.getLinkAddress(shard, loaded.LinkProxyPorts[site]))
		if err != nil {
			return err
		}
		proxies.Go(func() { emulator.Serve(ctx, listener.(*net.TCPListener), site) })
	}
	proxies.Go(func() {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
			_, _ = loadLinkTargets(emulator, directory) // after a failure the previous targets stay
		}
	})

	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("POST /status", newControlHandler(shards.getStatus))
	mux.Handle("POST /conditions", newControlHandler(shards.setConditions))
	mux.Handle("POST /reload", newControlHandler(func(context.Context, struct{}) (struct{}, error) {
		extended, err := loadLinkTargets(emulator, directory)
		if err == nil && shard == 0 {
			err = shards.startMissingShards(ctx, extended, directory, adminToken, cancel)
		}
		return struct{}{}, err
	}))
	server, err := startControlServer(loaded.getLinkAddress(shard, loaded.LinkControlPort), adminToken, mux)
	if err != nil {
		return err
	}
	if <-ctx.Done(); parent.Err() == nil {
		err = context.Cause(ctx)
	}
	return errors.Join(err, server.Close())
}

// loadLinkTargets lets emulator reach the RPC ports in the saved layout, which it returns, and those of the members
// that have been added to the directories since.
func loadLinkTargets(emulator *link.Link, directory string) (layout, error) {
	loaded, err := loadLayout(directory)
	if err != nil {
		return layout{}, err
	}
	ports, memberPorts := map[uint16]cluster.Site{}, map[uint16]cluster.Site{}
	for _, process := range loaded.Processes {
		ports[uint16(loaded.BasePort+process.RPCPort)] = process.Site
		if process.Role != cluster.DirectoryRole && process.Index > 1 {
			continue
		}
		members, _ := discovery.ReadSavedMembers(filepath.Join(directory, process.getName())) // absent until the process has run
		for _, site := range Sites {
			for _, text := range members.Sites[site] {
				if address, err := netip.ParseAddrPort(text); err == nil && address.Addr().IsLoopback() {
					memberPorts[address.Port()] = site
				}
			}
		}
	}
	maps.Copy(memberPorts, ports) // a saved address may be from a run with another base port
	emulator.SetTargetPorts(memberPorts)
	return loaded, nil
}

package devcluster

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/devcluster/link"
)

// LinkCommand is the subcommand of "haystore dev" that must call RunLink, with the flags --dir and --rtt.
const LinkCommand = "run-link"

// RunLink is the link process of the cluster in directory. It returns when ctx ends.
func RunLink(ctx context.Context, directory string, roundTrip time.Duration) error {
	var emulator link.Link
	emulator.SetConditions(link.Conditions{RoundTrip: roundTrip})
	loaded, err := loadLinkTargets(&emulator, directory)
	if err != nil {
		return err
	}
	_, adminToken, err := readTokens(directory)
	if err != nil {
		return err
	}
	var proxies sync.WaitGroup
	defer proxies.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, site := range Sites {
		listener, err := net.Listen("tcp", loaded.getAddress(loaded.LinkProxyPorts[site]))
		if err != nil {
			return err
		}
		proxies.Go(func() { emulator.Serve(ctx, listener.(*net.TCPListener), site) })
	}

	mux := http.NewServeMux()
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("POST /status", newControlHandler(func(context.Context, struct{}) (link.Status, error) {
		return emulator.GetStatus(), nil
	}))
	mux.Handle("POST /conditions", newControlHandler(func(_ context.Context, conditions link.Conditions) (link.Status, error) {
		if err := conditions.Validate(); err != nil {
			return link.Status{}, err
		}
		emulator.SetConditions(conditions)
		return emulator.GetStatus(), nil
	}))
	mux.Handle("POST /reload", newControlHandler(func(context.Context, struct{}) (struct{}, error) {
		_, err := loadLinkTargets(&emulator, directory)
		return struct{}{}, err
	}))
	server, err := startControlServer(loaded.getAddress(loaded.LinkControlPort), adminToken, mux)
	if err != nil {
		return err
	}
	<-ctx.Done()
	return server.Close()
}

// loadLinkTargets lets emulator reach the RPC ports in the saved layout, which it returns.
func loadLinkTargets(emulator *link.Link, directory string) (layout, error) {
	loaded, err := loadLayout(directory)
	if err != nil {
		return layout{}, err
	}
	ports := map[uint16]cluster.Site{}
	for _, process := range loaded.Processes {
		ports[uint16(loaded.BasePort+process.RPCPort)] = process.Site
	}
	emulator.SetTargetPorts(ports)
	return loaded, nil
}

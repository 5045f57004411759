// Package hostdial opens TCP connections to host names whose lookup may take longer than a dial, as it does while the
// first name server is silent.
package hostdial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers the resolver's default of two attempts at each of three servers.
	lookupTimeout = 30 * time.Second
	// maxLookupWait is how long a dial waits for a lookup if an earlier one has succeeded.
	maxLookupWait = 100 * time.Millisecond
	// attemptDelay is how long a pending connection attempt delays the one to the next address.
	attemptDelay = 300 * time.Millisecond
)

// Resolver keeps the last addresses of each name. It is safe for concurrent use.
type Resolver struct {
	LookupHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	addresses  sync.Map
}

// Default uses the resolver of the operating system.
var Default = &Resolver{LookupHost: net.DefaultResolver.LookupHost}

// Dial is dialer.DialContext for TCP, with a lookup that outlives ctx.
func (r *Resolver) Dial(ctx context.Context, dialer net.Dialer, address string) (net.Conn, error) {
	host, port, splitErr := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); splitErr != nil || parseErr == nil || host == "" {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	if dialer.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
	}
	return dialAddresses(ctx, dialer, promoteFallbackFamily(addresses), port)
}

// HasAddress reports whether Dial of address may connect to ip. It is false if the lookup fails.
func (r *Resolver) HasAddress(ctx context.Context, address string, ip netip.Addr) bool {
	host, _, _ := net.SplitHostPort(address)
	addresses := []string{host}
	if _, err := netip.ParseAddr(host); err != nil {
		addresses, _ = r.resolveHost(ctx, host)
	}
	return slices.ContainsFunc(addresses, func(text string) bool {
		candidate, err := netip.ParseAddr(text)
		return err == nil && candidate.Unmap() == ip.Unmap()
	})
}

// promoteFallbackFamily returns addresses with the first one of the other IP family at index 1.
func promoteFallbackFamily(addresses []string) []string {
	index := slices.IndexFunc(addresses, func(address string) bool {
		return strings.Contains(address, ":") != strings.Contains(addresses[0], ":")
	})
	if index < 0 {
		return addresses
	}
	return slices.Concat(addresses[:1], addresses[index:index+1], addresses[1:index], addresses[index+1:])
}

// dialAddresses returns the first connection that is established. Each attempt starts after a failure or attemptDelay.
func dialAddresses(ctx context.Context, dialer net.Dialer, addresses []string, port string) (_ net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(addresses))
	dialAddress := func(address string) {
		connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address, port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = connection.Close()
			failures <- &net.OpError{Op: "dial", Net: "tcp", Addr: connection.RemoteAddr(), Err: ctx.Err()}
		}
	}
	for attemptCount, failureCount := 0, 0; failureCount < len(addresses); {
		var nextAttempt <-chan time.Time
		if attemptCount < len(addresses) {
			go dialAddress(addresses[attemptCount])
			attemptCount++
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case failure := <-failures:
			err = errors.Join(err, failure)
			failureCount++
		case <-nextAttempt:
		}
	}
	return nil, err
}

func (r *Resolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	results := r.lookups.DoChan(host, func() (any, error) {
		lookupCtx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := r.LookupHost(lookupCtx, host)
		if err == nil {
			r.addresses.Store(host, addresses)
		} else if failure, isDNS := errors.AsType[*net.DNSError](err); isDNS && failure.IsNotFound {
			r.addresses.Delete(host)
		}
		return nil, err
	})
	var staleAfter <-chan time.Time
	if _, isKnown := r.addresses.Load(host); isKnown {
		staleAfter = time.After(maxLookupWait)
	}
	err := context.DeadlineExceeded
	select {
	case result := <-results:
		err = cmp.Or(result.Err, err)
	case <-staleAfter:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if addresses, isKnown := r.addresses.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("resolve %s: %w", host, err)}
}

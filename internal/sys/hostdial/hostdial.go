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
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers the resolver's default of two attempts at each of three servers.
	lookupTimeout = 30 * time.Second
	// maxLookupWait is how long a dial waits for a lookup if an earlier one has succeeded.
	maxLookupWait = 100 * time.Millisecond
	// minConnectTimeout is the least share of a dial's time for one address.
	minConnectTimeout = time.Second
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
	for index, resolved := range addresses {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Deadline = time.Now().Add(max(time.Until(deadline)/time.Duration(len(addresses)-index), minConnectTimeout))
		}
		connection, dialErr := dialer.DialContext(ctx, "tcp", net.JoinHostPort(resolved, port))
		if dialErr == nil {
			return connection, nil
		}
		err = errors.Join(err, dialErr)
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

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// errPartialChange comes with the result of a site that has committed a change.
var errPartialChange = errors.New("a site lacks the change")

// readFromEitherSite returns the first answer, so that a dark site does not delay it.
func readFromEitherSite[Result any](ctx context.Context, session *adminSession, read func(context.Context, cluster.Site) (Result, error)) (Result, error) {
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan Result, len(session.sites))
	err := admin.PollUntil(ctx, func() (bool, error) {
		err := session.runInSites(func(site cluster.Site) error {
			result, err := read(readCtx, site)
			if err == nil {
				results <- result
				cancel()
			}
			return err
		})
		if len(results) > 0 {
			return true, nil
		}
		return false, err
	})
	close(results)
	return <-results, err
}

// changeInEitherSite sends a repeatable change to each site, since the link may be cut, and returns once one has committed it.
// The error wraps errPartialChange if the other may lack it.
func changeInEitherSite[Result any](ctx context.Context, session *adminSession, change func(cluster.Site) (Result, admin.Replication, error)) (result Result, _ error) {
	var partialErr error
	err := admin.PollUntil(ctx, func() (bool, error) {
		var outcomes [2]struct {
			result Result
			admin.Replication
			err error
		}
		outcomes[session.sites[0].GetPeer()].err = errors.New("it has not confirmed it")
		err := session.runInSites(func(site cluster.Site) error {
			outcome := &outcomes[site]
			outcome.result, outcome.Replication, outcome.err = change(site)
			return outcome.err
		})
		for _, site := range session.sites {
			if own, peer := outcomes[site], outcomes[site.GetPeer()]; own.err == nil {
				if result = own.result; !own.IsInBothSites && peer.err != nil {
					partialErr = fmt.Errorf("%w: site %s gets it only once site %s reaches it: %w", errPartialChange, site.GetPeer(), site, peer.err)
				} else if own.IsFencePending || peer.IsFencePending {
					partialErr = fmt.Errorf(`%w: a replaced site has not confirmed its fence; see "haystore status"`, errPartialChange)
				}
				return true, nil
			}
		}
		return false, err
	})
	return result, cmp.Or(err, partialErr)
}

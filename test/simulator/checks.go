package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// convergenceTimeout exceeds repair_grace and the longest backoff of a job.
const convergenceTimeout = 20 * time.Minute

func (s *simulation) monitorStatus() {
	for ; ; time.Sleep(drawDuration(time.Second, 20*time.Second)) {
		s.checkStatus()
	}
}

// checkStatus checks the answer "safe" against the disks, unless a fault changed something during the request.
func (s *simulation) checkStatus() {
	requestedAt := time.Now()
	status, err := s.admin.GetStatus(context.Background())
	if err != nil {
		return
	}
	s.status, s.statusRequestedAt = status, requestedAt
	s.logf("status: data %v, processes %v", status.Summary.Data, status.Summary.Processes)
	if status.Summary.Data.State != "safe" || !s.changedAt.Before(requestedAt) {
		return
	}
	s.safeCount++
	if err := s.checkRedundant(true); err != nil {
		s.failf(`the status is "safe", but %v`, err)
	}
}

// checkRemoval requires that each live needle in a data file that is about to be removed has full redundancy in its site
// without it, or is in a later partial stripe with as many fragments. A fault that follows the directory's proof excuses that.
func (s *simulation) checkRemoval(m *machine, mounted *disk, path string) {
	name, suffix, _ := volume.ParseFileName(filepath.Base(path))
	if suffix != volume.DataSuffix || time.Since(s.damagedAt) < 2*protocol.RemovalPermitLifetime {
		return
	}
	isRemoved := func(h shard) bool { return h.disk == mounted && h.Shard == name.Shard }
	shards := s.listShards(name.Volume)
	remaining := filterShards(shards, func(h shard) bool { return h.machine != nil && h.machine.site == m.site && !isRemoved(h) })
	for _, removed := range filterShards(shards, isRemoved) {
		if mounted.failureCount > 0 && !removed.WriteReplica {
			continue // a job discards its output after a failed sync
		}
		for _, sequence := range s.listLiveNeedles()[name.Volume] {
			isTwin := func(h shard) bool {
				return h.Form != cluster.Replica && h.Stripe == removed.Stripe && h.Fragment == removed.Fragment && h.coversNeedle(sequence)
			}
			if slices.Contains(removed.intactNeedles, sequence) && !isRedundant(remaining, sequence) && !slices.ContainsFunc(remaining, isTwin) &&
				!isReplacedByPartialStripe(removed, remaining, sequence) {
				s.failf("%s removes %s, although its site lacks redundancy for needle %d: %v", m, path, sequence, shards)
			}
		}
	}
}

// checkFileCount finds a job that repeats without end, before its output exhausts the simulator's memory.
func (s *simulation) checkFileCount(m *machine, mounted *disk, path string) {
	const maxFilesPerVolume = 60
	id, isShard := findVolume(path)
	prefix := id.String()
	names, _ := mounted.files.ListDirectory(volumesDirectory) // data_dir has no such directory
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }); isShard && len(names) > maxFilesPerVolume {
		s.failf("%s has %d files of volume %s", m, len(names), id)
	}
}

func (s *simulation) waitForCondition(condition string, check func() error) {
	var err error
	if !waitUntil(convergenceTimeout, 5*time.Second, func() bool { err = check(); return err == nil }) {
		s.failf("waited %s until %s: %v", convergenceTimeout, condition, err)
	}
	s.logf("now %s", condition)
}

func (s *simulation) requireNoViolations() {
	events := s.getEvents()
	if violations := history.Check(slices.Concat(events, s.listLostRegisters(events)), 0); len(violations) > 0 {
		s.failf("the history has %d violations, the first being %s", len(violations), violations[0])
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(panics.Counter)
	families, err := registry.Gather()
	s.requireNoError(err)
	for _, metric := range families[0].GetMetric() {
		if metric.GetCounter().GetValue() > 0 {
			s.failf("a process recovered from a panic in %s", metric.GetLabel()[0].GetValue())
		}
	}
}

// requireConvergence follows the last fault.
func (s *simulation) requireConvergence() {
	go func() {
		for ; ; time.Sleep(10 * time.Second) {
			s.followRunbooks()
		}
	}()
	s.waitForCondition("every process runs", s.checkRunning)
	s.waitForCondition("every delete is acknowledged", s.repeatDeletes)
	if s.hasCorruption {
		s.waitForCondition("a scrub has finished", s.scrubAllDisks)
	}
	s.waitForCondition("the cluster has converged", func() error {
		for _, check := range []func() error{s.checkHealth, s.checkBacklog, func() error { return s.checkRedundant(false) }, func() error { return s.checkSurplus(true) }, s.checkPurge, s.checkParity, s.checkWideStripes} {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
	s.waitForCondition("a seal has removed each third write replica", func() error {
		err := s.checkSurplus(false)
		if err != nil {
			err = errors.Join(err, s.runOperation(cluster.SiteA, admin.OperationRequest{Kind: protocol.OperationSeal}))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	s.client.RunAudit(ctx, s.getEvents(), s.listGatewayURLs())
	for _, m := range s.listNodes(bothSites...) {
		var upload history.Event
		if !waitUntil(time.Minute, time.Second, func() bool {
			upload = s.client.UploadObject(m.getURL(), history.Content{Seed: rand.Uint64(), Size: 100})
			return upload.IsAcknowledged() && s.client.DeleteObject(m.getURL(), upload).IsAcknowledged()
		}) {
			s.failf("%s accepts no upload or no delete after convergence: %s", m, upload)
		}
	}
	s.requireNoViolations()
	s.requireCompleteDeleteLogs()
}

func (s *simulation) checkRunning() error {
	for _, m := range s.machines {
		if m.process == nil {
			return fmt.Errorf("%s has exited: %w", m, m.lastError)
		}
	}
	return nil
}

// checkProcesses accepts probation, which ends only after up to an hour, and the records of replaced disks.
func (s *simulation) checkProcesses() error {
	if err := s.checkRunning(); err != nil {
		return err
	}
	if !s.statusRequestedAt.After(s.changedAt) {
		return errors.New("no node has answered a status request")
	}
	for _, part := range s.status.Summary.Unhealthy {
		isGone := strings.Contains(part.Evidence, "disk was replaced") || strings.Contains(part.Evidence, "no longer reports this disk")
		if !isGone && part.Health != cluster.Probation.String() {
			return fmt.Errorf("unhealthy: %+v", part)
		}
	}
	for _, m := range s.listNodes(bothSites...) {
		if needsRestart(m, s.status.Sites[m.site].Nodes) {
			return fmt.Errorf("the status lacks %s: %s", m, s.status.Sites[m.site].Error)
		}
	}
	return nil
}

func (s *simulation) checkHealth() error {
	if err := s.checkProcesses(); err != nil {
		return err
	}
	for _, finding := range []admin.Finding{s.status.Summary.Link, s.status.Summary.Uploads, s.status.Summary.Data} {
		if finding.Severity != admin.SeverityOK {
			return fmt.Errorf("the status is %q: %s", finding.State, finding.Detail)
		}
	}
	return nil
}

func (s *simulation) checkBacklog() error {
	for _, site := range s.status.Sites {
		jobCount := 0
		for _, counts := range []map[string]int{site.Jobs.Running, site.Jobs.Backlog} {
			for _, count := range counts {
				jobCount += count
			}
		}
		if jobCount > 0 {
			return fmt.Errorf("site %s has jobs: %+v", site.Name, site.Jobs)
		}
	}
	return nil
}

// checkSurplus finds partial files, and more shards than a volume needs. allowsThirdReplica is for open volumes.
func (s *simulation) checkSurplus(allowsThirdReplica bool) error {
	return s.checkFiles(func(m *machine, _ *disk, path string) error {
		id, isShard := findVolume(path)
		if !isShard {
			return nil
		}
		if strings.HasSuffix(path, vfs.PartialSuffix) {
			return errors.New("partial file remains")
		}
		shards := filterShards(s.listShards(id), func(h shard) bool { return h.machine.site == m.site })
		replicaCount := len(filterShards(shards, func(h shard) bool { return h.Form == cluster.Replica }))
		if allowsThirdReplica && replicaCount == cluster.MaxWriteReplicasPerSite && !slices.ContainsFunc(shards, func(h shard) bool { return !h.WriteReplica }) {
			return nil
		}
		if replicaCount > cluster.ReplicasPerSite || slices.ContainsFunc(shards, func(h shard) bool { return len(shards) > h.Stripe.CountFragments() }) ||
			replicaCount > 0 && replicaCount < len(shards) {
			return fmt.Errorf("surplus shards remain: %v", shards)
		}
		return nil
	})
}

func (s *simulation) checkFiles(check func(m *machine, mounted *disk, path string) error) error {
	for _, m := range s.listNodes(bothSites...) {
		for name, mounted := range m.disks {
			for _, path := range mounted.listFiles("/") {
				if err := check(m, mounted, path); err != nil {
					return fmt.Errorf("/%s%s on %s: %w", name, path, m, err)
				}
			}
		}
	}
	return nil
}

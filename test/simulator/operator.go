package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
)

// This file has all that an operator does after the last fault.

// operatorDelay is how long the system is left to itself first.
const operatorDelay = time.Minute

// followRunbooks acts on what the status shows.
func (s *simulation) followRunbooks() {
	if s.statusRequestedAt.Sub(s.changedAt) < operatorDelay {
		return
	}
	for _, site := range bothSites {
		status := s.status.Sites[site]
		for _, listed := range status.Nodes {
			isRunning := slices.ContainsFunc(s.machines, func(m *machine) bool { return m.getURL() == listed.URL })
			if !isRunning || strings.Contains(listed.Name, "@") && listed.Health == cluster.Down.String() { // left by a clone
				s.removeSelection(site, admin.Selection{Name: listed.Name})
			} else if listed.Draining { // the request took effect after its timeout
				s.cancelDrain(site, listed.Name)
			}
			for _, missing := range listed.Disks {
				if missing.Missing && !strings.Contains(missing.Evidence, "refuses this disk") {
					s.removeSelection(site, admin.Selection{Name: listed.Name, Disk: missing.ID})
				}
			}
		}
		for _, m := range s.listNodes(site) {
			if status.Error == "" && needsRestart(m, status.Nodes) {
				s.logf("operator restarts %s", m)
				m.restartProcess()
			}
		}
		s.acceptLosses(site)
	}
	s.deleteNamedDuplicates()
}

// needsRestart reports whether a node was removed while it ran, or has refused a disk that was faulty at its start.
func needsRestart(m *machine, nodes []admin.Node) bool {
	return !slices.ContainsFunc(nodes, func(listed admin.Node) bool { return listed.Name == m.name }) || hasDiskEvidence(m, nodes, "refuses this disk")
}

func hasDiskEvidence(m *machine, nodes []admin.Node, text string) bool {
	return slices.ContainsFunc(nodes, func(listed admin.Node) bool {
		return listed.Name == m.name && slices.ContainsFunc(listed.Disks, func(disk admin.Disk) bool { return strings.Contains(disk.Evidence, text) })
	})
}

func (s *simulation) removeSelection(site cluster.Site, selection admin.Selection) {
	err := s.admin.Remove(context.Background(), site, selection, false)
	if err != nil && s.mayForceRemoval(site, err.Error()) {
		err = s.admin.Remove(context.Background(), site, selection, true)
	}
	s.logf("operator removes %v: error %v", selection, err)
}

// mayForceRemoval reports whether refusal names an unconfirmed volume, and every live object has full redundancy anyway.
func (s *simulation) mayForceRemoval(site cluster.Site, refusal string) bool {
	if !strings.Contains(refusal, "newest objects") {
		return false
	}
	listed, _ := s.admin.ListUnderReplicated(context.Background(), site) // repeated after a failure
	for _, volume := range listed {
		if volume.Unconfirmed && strings.Contains(refusal, volume.Volume) {
			return s.checkRedundant(false) == nil
		}
	}
	return false
}

func (s *simulation) cancelDrain(site cluster.Site, name string) {
	s.logf("operator undrains %s: error %v", name, s.admin.SetDraining(context.Background(), site, admin.Selection{Name: name}, false, false))
}

// acceptLosses ends the alarms of volumes in which faults have destroyed needles. None of those was acknowledged and
// live, but only the oracle knows that.
func (s *simulation) acceptLosses(site cluster.Site) {
	underReplicated, _ := s.admin.ListUnderReplicated(context.Background(), site) // repeated after a failure
	for _, underReplication := range underReplicated {
		s.logf("audit lists %+v", underReplication)
		if (underReplication.Unconfirmed && underReplication.Readable == 0 || s.lossyVolumes[underReplication.Volume]) && s.checkRedundant(false) == nil {
			s.logf("operator accepts the loss in %+v: error %v", underReplication, s.runOperation(site, admin.OperationRequest{Kind: protocol.OperationAcceptLoss, Volume: underReplication.Volume}))
		}
	}
}

func (s *simulation) runOperation(site cluster.Site, request admin.OperationRequest) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	var progress admin.Operation
	err := s.admin.RunOperation(ctx, site, request, func(latest admin.Operation) bool {
		progress = latest
		return progress.Finished
	})
	if err == nil && progress.Failed > 0 {
		return fmt.Errorf("%s failed: %q", request.Kind, progress.Problems)
	}
	return err
}

// scrubAllDisks stands in for the monthly scrub.
func (s *simulation) scrubAllDisks() error {
	if err := s.checkProcesses(); err != nil {
		return err
	}
	request := admin.OperationRequest{Kind: protocol.OperationScrub}
	return errors.Join(s.runOperation(cluster.SiteA, request), s.runOperation(cluster.SiteB, request))
}

// repeatDeletes does what an application does with the deletes whose outcome is unknown.
func (s *simulation) repeatDeletes() (err error) {
	events, isDone := s.getEvents(), map[string]bool{}
	for _, event := range events {
		isDone[event.ID] = isDone[event.ID] || event.Kind == history.Delete && event.IsAcknowledged()
	}
	for _, event := range events {
		if event.Kind == history.Delete && !isDone[event.ID] {
			if slices.ContainsFunc(s.inactiveMachines, func(m *machine) bool { return m.getURL() == event.URL }) {
				event.URL = s.listNodes(bothSites...)[0].getURL()
			}
			if event = s.client.DeleteObject(event.URL, event); !event.IsAcknowledged() {
				return errors.New(event.String())
			}
			isDone[event.ID] = true
		}
	}
	return nil
}

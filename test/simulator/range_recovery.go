package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/test/simulator/network"
)

// These kinds add the load of namesKind too, and have a bucket of their own, whose names they write at chosen times.
const (
	// trimmingKind also sets table.trim_interval to trimInterval.
	trimmingKind      = "trimming"
	rangeRollbackKind = "rollback-ranges"
	restoreKind       = "restore"

	trimInterval = time.Second
	// trimDuration covers both groups' confirmations, and two passes.
	trimDuration = 8 * time.Second
	// probeBucketName follows that of the load, so splitRange puts it into the last range.
	probeBucketName = "probes"
)

// nameProbes has names that are written once, and deleted at most once.
type nameProbes struct {
	bucket names.Bucket
	// isLive has those whose last write was acknowledged.
	isLive map[string]bool
	count  int
}

// putProbes returns the acknowledged ones. Their prefixes spread them over the ranges of splitProbes.
func (f *fault) putProbes() (acknowledged []string) {
	probes := &f.names.probes
	if probes.bucket.ID == 0 {
		f.waitForCondition("the probes have a bucket", func() error {
			_, _ = f.names.Tables[0].CreateBucket(context.Background(), names.Bucket{Name: probeBucketName}) // an earlier attempt or another fault may have
			bucket, err := f.names.Tables[0].GetBucket(context.Background(), probeBucketName)
			if err == nil {
				probes.bucket = bucket
			}
			return err
		})
	}
	for prefix := range 4 {
		probes.count++
		name := fmt.Sprint(prefix, "/", probes.count)
		if f.names.Tables[pickElement(bothSites)].PutObject(context.Background(), probes.bucket, names.Object{Name: name}, names.Condition{}) == nil {
			probes.isLive[name], acknowledged = true, append(acknowledged, name)
		}
	}
	return acknowledged
}

func (f *fault) deleteProbes(deletedNames []string) {
	for _, name := range deletedNames {
		delete(f.names.probes.isLive, name)
		if f.names.Tables[pickElement(bothSites)].DeleteObject(context.Background(), f.names.probes.bucket, name, names.Condition{}) == nil {
			f.names.probes.isLive[name] = false
		}
	}
}

func (f *fault) splitProbes() {
	if drawChance(0.7) {
		f.requestSplit(pickElement(bothSites), fmt.Sprint(probeBucketName, "/", pickElement([]int{0, 1, 2, 3})))
	}
}

// checkProbes ends the run after a wrong answer, and returns the error of the first read without one.
func (s *simulation) checkProbes(site cluster.Site) error {
	table, probes := s.newNameClient(site), &s.names.probes // it has seen no version
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(probes.isLive))) {
		_, _, err := table.GetObject(context.Background(), probeBucketName, name)
		if err != nil && !errors.Is(err, names.ErrObjectNotFound) {
			return err
		} else if isExpected, isKnown := probes.isLive[name]; isKnown && (err == nil) != isExpected {
			s.failf("site %s has the probe %s: %t, expected %t", site, name, err == nil, isExpected)
		}
	}
	return nil
}

// isProbeAbsent reads only the range of name, whose answer a refusal by that of the buckets would hide.
func (s *simulation) isProbeAbsent(site cluster.Site, name string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	key := []byte(string(protocol.ObjectRowPrefix) + probeBucketName + "\x00" + name)
	response, err := rangemap.Call(ctx, rangemap.NewPlain(s.names.directories[site]), key, protocol.ReadTable, protocol.TableRead{Key: key, Keys: [][]byte{key}})
	return err == nil && response.Rows[0].Version == 0
}

func (s *simulation) awaitProbes() {
	for _, site := range bothSites {
		s.waitForCondition("the probes are readable", func() error { return s.checkProbes(site) })
	}
}

// rollBackTrimmedNames gives a site the disks from before some deletes, whose tombstones may be gone.
func rollBackTrimmedNames(f *fault) {
	written := f.putProbes()
	f.rollBackRanges(pickElement(bothSites), func() {
		f.deleteProbes(written[:len(written)/2])
		f.splitProbes()
		f.deleteProbes(pickElements(written[len(written)/2:], len(written)/4))
		time.Sleep(drawDuration(time.Second, 2*trimDuration))
	})
}

func (f *fault) acceptNameLoss() {
	f.waitForCondition("the loss of names is accepted", func() error {
		err := errors.Join(f.admin.AcceptNameLoss(context.Background(), cluster.SiteA), f.admin.AcceptNameLoss(context.Background(), cluster.SiteB))
		if err == nil {
			time.Sleep(3 * protocol.HeartbeatInterval)
			err = f.checkProbes(cluster.SiteA)
		}
		return err
	})
}

// rollBackAllRanges gives the members and table servers of both sites old disks, which lack only some probes. The nodes
// are the only witnesses.
func rollBackAllRanges(f *fault) {
	f.putProbes()
	f.splitProbes()
	f.runExclusively(func() {
		defer f.names.pauseRequests()()
		f.damageDirectory(func() {
			holders, snapshots := f.addTargets(slices.Concat(f.listMembers(cluster.SiteA), f.listMembers(cluster.SiteB), f.tableServers)...), map[*machine]*database{}
			for _, m := range holders {
				snapshots[m] = m.database.cloneFiles(false)
			}
			f.splitProbes()
			lostNames := f.putProbes()
			time.Sleep(3 * protocol.HeartbeatInterval) // the load's clients are no nodes
			func() {
				// As in rollBackAllMembers, the cut ends the deletes.
				defer f.cutTraffic(func(first, second *network.Host) bool { return first.Site < second.Site })()
				defer f.beginPartition()()
				time.Sleep(protocol.LeaseDuration / 2)
				f.recordChange("rolls back %v", holders)
				if drawChance(0.5) {
					defer stopMachines(f.addTargets(f.listNodes(bothSites...)...))()
				}
				defer stopMachines(holders)()
				for _, m := range holders {
					m.database = snapshots[m]
				}
			}()
			for deadline := time.Now().Add(30 * time.Second); len(lostNames) > 0 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				site, name := pickElement(bothSites), pickElement(lostNames)
				if f.isProbeAbsent(site, name) {
					f.failf("site %s has the probe %s: false, although nobody has accepted its loss", site, name)
				}
			}
			for _, name := range lostNames {
				delete(f.names.probes.isLive, name)
			}
			f.acceptNameLoss()
		})
	})
}

// restoreBackup loses both directories some time after a backup, and follows the runbook. The load's writes continue.
func restoreBackup(f *fault) {
	written := f.putProbes()
	f.splitProbes()
	f.runExclusively(func() {
		lost := pickElement(bothSites)
		ctx, client := context.Background(), f.newClient(lost, cluster.DirectoryRole)
		own, target := f.newDirectoryClient(client, lost), f.newDirectoryClient(client, lost.GetPeer())
		f.deleteProbes(written[:len(written)/2])
		time.Sleep(drawDuration(time.Millisecond, 2*trimDuration))
		var file bytes.Buffer
		if drawChance(0.5) {
			go f.splitProbes()
		}
		if err := saveBackup(ctx, own, target, &file); err != nil {
			f.failf("the backup of a healthy cluster has failed: %v", err)
		}
		f.splitProbes()
		f.putProbes()
		f.deleteProbes(pickElements(written[len(written)/2:], len(written)/4))
		time.Sleep(drawDuration(time.Millisecond, 10*time.Second))
		f.damageDirectory(func() {
			f.recordChange("destroys both directories")
			f.names.restoreCount++
			var releases [2]func()
			for _, site := range bothSites {
				releases[site] = stopMachines(f.addTargets(f.listMembers(site)...))
				for _, m := range f.listMembers(site) {
					m.wipeMember()
				}
			}
			f.bootstrapMembers(f.listMembers(target.Site))
			releases[target.Site]()
			f.waitForCondition("the backup is restored", func() error {
				_, err := backup.Restore(ctx, backup.RestoreOptions{Lost: own, Target: target, File: bytes.NewReader(file.Bytes()), KeepsPublicBuckets: true})
				return err
			})
			f.bootstrapMembers(f.listMembers(lost))
			releases[lost]()
			f.recordChange("has restored the backup")
			f.acceptNameLoss()
			f.names.restoreCount++
			f.awaitProbes()
		})
	})
}

func saveBackup(ctx context.Context, own, peer *rpc.DirectoryClient, file *bytes.Buffer) error {
	totals, err := backup.Save(ctx, own, peer, file)
	if err == nil {
		_, err = backup.AppendNames(ctx, own, totals.ClusterVersion, file)
	}
	return errors.Join(err, backup.AppendEnd(file, totals.Omissions))
}

package main

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// orphanWindows is the time after an upload within which each kind of loss may discard its queued tombstone. The
// queue is written to a file at once, but no tombstone commits during an outage, which may last a whole round.
var orphanWindows = map[eventKind]time.Duration{kindCrash: time.Second, kindDataLoss: 2 * time.Minute}

// isOrphanExplained reports whether a needle without an ID may belong to an upload whose answer was lost, or whose
// gateway crashed or lost its data soon afterwards. uploadedAt may be up to a second early.
func (c *checker) isOrphanExplained(size, uploadedAt int64) bool {
	return slices.ContainsFunc(c.uploads[size], func(upload event) bool {
		if uploadedAt+int64(time.Second) < upload.Start || uploadedAt > upload.End {
			return false
		}
		return upload.Error != "" || slices.ContainsFunc(c.losses, func(loss event) bool {
			return loss.Gateway == upload.Gateway && loss.End >= upload.Start && loss.End <= upload.End+int64(orphanWindows[loss.Kind])
		})
	})
}

// findUnacknowledged returns the listed IDs that no upload received. The listing must hold every live object and no
// deleted one.
func findUnacknowledged(listedIDs []string, objects map[string]*objectState) (unknownIDs []string, err error) {
	isListed := map[string]bool{}
	for _, id := range listedIDs {
		if isListed[id] = true; objects[id] == nil {
			unknownIDs = append(unknownIDs, id)
		}
	}
	for id, object := range objects {
		if object.deleteStart == 0 && !isListed[id] {
			return nil, fmt.Errorf("live object %s is not listed", id)
		}
		if object.deleteAck != 0 && isListed[id] {
			return nil, fmt.Errorf("deleted object %s is listed", id)
		}
	}
	return unknownIDs, nil
}

// deleteUnacknowledged follows docs/admin.md, which must harm no acknowledged object. No request may be in progress.
// Objects older than loadStart are the trial uploads of `haystore dev`, and do not count as orphans.
func (in *injector) deleteUnacknowledged(loadStart time.Time) error {
	output, err := exec.Command(in.cluster.binary, "admin", "list", "--cluster", in.cluster.getClusterPath()).Output()
	if err != nil {
		return fmt.Errorf("admin list: %w", err)
	}
	rows, err := csv.NewReader(strings.NewReader(string(output))).ReadAll()
	if err != nil || len(rows) == 0 {
		return fmt.Errorf("admin list printed %d rows: %w", len(rows), err)
	}
	var listedIDs []string
	for _, row := range rows[1:] {
		listedIDs = append(listedIDs, row[0])
		size, _ := strconv.ParseInt(row[1], 10, 64)
		uploadedAt, _ := time.Parse(time.RFC3339, row[2])
		if c := in.recorder.checker; c.objects[row[0]] == nil && !uploadedAt.Before(loadStart) && !c.isOrphanExplained(size, uploadedAt.UnixNano()) {
			in.reportError("orphan of a running gateway", fmt.Errorf("no lost answer, crash or data loss explains %v", row))
		}
	}
	unknownIDs, err := findUnacknowledged(listedIDs, in.recorder.checker.objects)
	for _, id := range unknownIDs {
		in.recorder.addEvent(event{Kind: kindFault, Name: "delete an unacknowledged upload", ID: id})
		if result := in.workload.client.deleteObject(in.workload.gateways[0], id, false); result.Status != http.StatusNoContent {
			return fmt.Errorf("delete of listed %s has status %d", id, result.Status)
		}
	}
	return err
}

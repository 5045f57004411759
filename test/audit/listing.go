package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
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
func findUnacknowledged(listed []listedObject, objects map[string]*objectState) (unknownIDs []string, err error) {
	isListed := map[string]bool{}
	for _, object := range listed {
		if isListed[object.id] = true; objects[object.id] == nil {
			unknownIDs = append(unknownIDs, object.id)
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

// listedObject is a row of `haystore admin list`.
type listedObject struct {
	id         string
	size       int64
	uploadedAt time.Time
}

func parseListing(output []byte) (objects []listedObject, err error) {
	reader := csv.NewReader(bytes.NewReader(output))
	reader.FieldsPerRecord = 3
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("parse listing: %w", err)
	}
	if len(rows) == 0 {
		return nil, errors.New("listing has no header row")
	}
	for _, row := range rows[1:] {
		size, sizeErr := strconv.ParseInt(row[1], 10, 64)
		uploadedAt, timeErr := time.Parse(time.RFC3339, row[2])
		if err := errors.Join(sizeErr, timeErr); err != nil {
			return nil, fmt.Errorf("parse listed row %q: %w", row, err)
		}
		objects = append(objects, listedObject{row[0], size, uploadedAt})
	}
	return objects, nil
}

func (c *devCluster) listObjects() ([]listedObject, error) {
	output, err := exec.Command(c.binary, "admin", "list", "--cluster", c.getClusterPath()).Output()
	if err != nil {
		return nil, fmt.Errorf("admin list: %w", err)
	}
	return parseListing(output)
}

// findUnexplainedOrphans returns the listed objects that are not acknowledged, explained or among trialUploads.
func (c *checker) findUnexplainedOrphans(listed, trialUploads []listedObject) []listedObject {
	return slices.DeleteFunc(slices.Clone(listed), func(object listedObject) bool {
		isTrial := slices.ContainsFunc(trialUploads, func(trial listedObject) bool { return trial.id == object.id })
		return isTrial || c.objects[object.id] != nil || c.isOrphanExplained(object.size, object.uploadedAt.UnixNano())
	})
}

// deleteUnacknowledged follows docs/admin.md, which must harm no acknowledged object. No request may be in progress.
// trialUploads is the listing from before the load, which has the objects that `haystore dev` uploads at its start.
func (in *injector) deleteUnacknowledged(trialUploads []listedObject) error {
	listed, err := in.cluster.listObjects()
	if err != nil {
		return err
	}
	for _, orphan := range in.recorder.checker.findUnexplainedOrphans(listed, trialUploads) {
		in.reportError("orphan of a running gateway", fmt.Errorf("no lost answer, crash or data loss explains %s of %d bytes, uploaded at %s",
			orphan.id, orphan.size, orphan.uploadedAt))
	}
	unknownIDs, err := findUnacknowledged(listed, in.recorder.checker.objects)
	for _, id := range unknownIDs {
		in.recorder.addEvent(event{Kind: kindFault, Name: "delete an unacknowledged upload", ID: id})
		if result := in.workload.client.deleteObject(in.workload.gateways[0], id, false); result.Status != http.StatusNoContent {
			return fmt.Errorf("delete of listed %s has status %d", id, result.Status)
		}
	}
	return err
}

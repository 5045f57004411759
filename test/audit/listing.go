package main

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
)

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
func (in *injector) deleteUnacknowledged() error {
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

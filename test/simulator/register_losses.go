package main

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	registerLogPath     = "/registers"
	registerHolderCount = 3
)

// registerLoss is the loss or rollback of a node's register log. It lasts until its fault ends.
type registerLoss struct {
	node      *machine
	fault     *fault
	startedAt time.Time
	// ownLog is the node's log at startedAt, and siteLogs are those of all nodes of its site.
	ownLog   []byte
	siteLogs [][]byte
}

func (m *machine) readRegisterLog() []byte {
	log, _ := vfs.ReadFile(m.disks[dataMount].files, registerLogPath) // an empty data_dir has none
	return log
}

// declareRegisterLoss must precede the change of the machine's data_dir.
func (f *fault) declareRegisterLoss(m *machine) {
	if m.isNode() {
		f.registerLosses = append(f.registerLosses, f.newRegisterLoss(m))
	}
}

// newRegisterLoss reads the current register logs of the node's site.
func (f *fault) newRegisterLoss(m *machine) registerLoss {
	loss := registerLoss{node: m, fault: f, startedAt: time.Now(), ownLog: m.readRegisterLog()}
	for _, other := range f.listNodes(m.site) {
		loss.siteLogs = append(loss.siteLogs, other.readRegisterLog())
	}
	return loss
}

// mayAffectRegister reports whether the node may have been a holder of the register during the loss. While fewer than
// registerHolderCount logs have key, any node of the site may be one.
func (l registerLoss) mayAffectRegister(key protocol.RegisterKey, firstUsedAt time.Time) bool {
	if !l.fault.endedAt.IsZero() && l.fault.endedAt.Before(firstUsedAt) {
		return false
	}
	knownHolderCount := 0
	for _, log := range l.siteLogs {
		if bytes.Contains(log, key[:]) {
			knownHolderCount++
		}
	}
	return knownHolderCount < registerHolderCount || bytes.Contains(l.ownLog, key[:])
}

// deriveRegisterKey returns false for an upload with neither an idempotency key nor a signed path.
func deriveRegisterKey(upload history.Event) (key protocol.RegisterKey, hasRegister bool) {
	if _, query, isSigned := strings.Cut(upload.Path, "?"); isSigned {
		signed, _ := signedurl.VerifyUpload(query, nil) // only parses
		return objects.DeriveRegisterKey("upload URL", signed.GetSignedText()), true
	}
	return objects.DeriveRegisterKey("idempotency key", []byte(upload.IdempotencyKey)), upload.IdempotencyKey != ""
}

// listLostRegisters returns a history.DataLoss for each upload whose register may have lost two holders in one site.
func (s *simulation) listLostRegisters(events []history.Event) (lost []history.Event) {
	for _, upload := range events {
		key, hasRegister := deriveRegisterKey(upload)
		if upload.Kind != history.Upload || !hasRegister {
			continue
		}
		var holders []*machine
		for _, loss := range s.registerLosses {
			if !loss.mayAffectRegister(key, upload.Start) {
				continue
			}
			if slices.ContainsFunc(holders, func(other *machine) bool { return other != loss.node && other.site == loss.node.site }) {
				lost = append(lost, history.Event{Kind: history.DataLoss, IdempotencyKey: upload.IdempotencyKey, Path: upload.Path, Start: loss.startedAt, End: loss.startedAt})
				break
			}
			holders = append(holders, loss.node)
		}
	}
	return lost
}

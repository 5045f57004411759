package main

import (
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const deleteLogDirectory = "/gateway/deletes"

// requireCompleteDeleteLogs checks that no gateway's log has a usable ID, and that it has each delete that the running
// process has acknowledged, unless data_dir had a fault.
func (s *simulation) requireCompleteDeleteLogs() {
	time.Sleep(time.Second) // a delete does not wait for a slow log
	for _, m := range s.listNodes(bothSites...) {
		var log strings.Builder
		for _, path := range m.disks[dataMount].listFiles(deleteLogDirectory) {
			content, _ := vfs.ReadFile(m.disks[dataMount].files, path) // a gateway without deletes has no log
			log.Write(content)
		}
		for _, event := range s.getEvents() {
			if event.Kind != history.Delete || event.URL != m.getURL() || !event.IsAcknowledged() {
				continue
			}
			id, err := objectid.Parse(event.ID)
			s.requireNoError(err)
			clear(id.MAC[:])
			if strings.Contains(log.String(), event.ID) {
				s.failf("the delete log of %s reveals the ID of %s", m, event)
			}
			if !m.hadDataDirectoryFault && event.Start.After(m.process.startedAt) && !strings.Contains(log.String(), id.String()+`","token":"`+writeTokenName) {
				s.failf("the delete log of %s lacks %s", m, event)
			}
		}
	}
}

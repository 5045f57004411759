package main

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const takenDownPrefix = "taken-down/"

// runNameTakedowns takes empty objects down and keeps their rows, until isStopped. No listing may have one whose
// takedown both sites have confirmed.
func (s *simulation) runNameTakedowns(load *nameLoad, isStopped *bool) {
	confirmedAt, restoreCount := map[string]time.Time{}, 0
	for number := 0; !*isStopped; number++ {
		load.runRequests(func() {
			if name := fmt.Sprint(takenDownPrefix, number); load.takeDownEmptyObject(name) {
				confirmedAt[name] = time.Now()
			}
		})
		time.Sleep(drawDuration(time.Millisecond, 5*time.Second))
		site, startedAt := pickElement(bothSites), time.Now()
		page, _ := load.Tables[site].ListObjects(context.Background(), load.Bucket, names.ListQuery{Prefix: takenDownPrefix, Limit: names.MaxPageSize}) // empty after an error
		if restoreCount != load.restoreCount || restoreCount%2 == 1 {                                                                                   // no gateway has logged these takedowns
			restoreCount = load.restoreCount
			clear(confirmedAt)
		}
		for _, object := range page.Items {
			if at, isConfirmed := confirmedAt[object.Name]; isConfirmed {
				s.failf("site %s lists %s %s after its takedown", site, object.Name, startedAt.Sub(at))
			}
		}
	}
}

// takeDownEmptyObject writes name first. It reports whether both sites have confirmed the takedown.
func (l *nameLoad) takeDownEmptyObject(name string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	site := pickElement(bothSites)
	if l.Tables[site].PutObject(ctx, l.Bucket, names.Object{Name: name}, names.Condition{}) != nil {
		return false
	}
	_, object, err := l.Tables[site].GetObject(ctx, l.Bucket.Name, name)
	if err != nil {
		return false
	}
	link := metadata.CopyLink{Object: object.EmptyID.Needle, CopyID: object.EmptyID.FormatUnsigned()}
	response, err := rpc.CallDirectory(ctx, l.directories[site], protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{CopyLinks: []metadata.CopyLink{link}})
	return err == nil && response.IsInBothSites
}

package restorelog

import (
	"errors"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// ReadRestorePage returns a page of the log that request selects. It omits the deletes whose outcome is unknown.
func (l *Log) ReadRestorePage(request protocol.ListGatewayRecordsRequest) (page protocol.GatewayRecords, err error) {
	page.NameLogStartUnix = max(l.GetNameLogStart().Unix(), 0)
	switch {
	case request.IsNameLog:
		page.NameRows, page.Next, err = l.listNameRows(request.ListDeletesRequest)
	case request.IsRemovalLog:
		err = l.readRemovalPage(request.ListDeletesRequest, &page)
	case slices.Contains(protocol.CopyLinkLogNames, request.CopyLinkLogName):
		page.CopyLinks, page.Next, err = l.FindLog(request.CopyLinkLogName).ListCopyLinks(request.ListDeletesRequest)
	case request.CopyLinkLogName != "":
		err = errcode.Errorf(errcode.Invalid, "CopyLinkLogName is %q, expected one of %q", request.CopyLinkLogName, protocol.CopyLinkLogNames)
	case request.IsTakedownLog:
		page.Deleted, page.Next, err = l.Takedowns.ListTakedowns(request.ListDeletesRequest)
	default:
		request.OmitsFailed = true
		page.Next, err = l.visitEntries(request.ListDeletesRequest, func(_ Entry, id objectid.ID) { page.Deleted = append(page.Deleted, id.Needle) })
	}
	if errors.Is(err, ErrIncomplete) { // the restore also reads the stores' tombstones
		l.logger.Warn("a restore reads an incomplete delete log", "error", err)
		page.LogProblem, err = err.Error(), nil
	}
	return page, err
}

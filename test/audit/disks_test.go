package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskCheckReportsMissingCopiesAndUnerasedBytes(t *testing.T) {
	disks := &siteDisks{}
	addCopy := func(node string, form, fragment byte, holdsObject bool) {
		data := make([]byte, recordAreaOffset+2*recordAlignment)
		if data[formOffset], data[fragmentOffset] = form, fragment; holdsObject {
			record := data[recordAreaOffset+recordAlignment:]
			copy(record, "NDL")
			_, _ = testContent.ReadAt(record[needleHeaderSize:], 0)
		}
		disks.addFile(node, "copy.vol", data)
	}
	live := map[string]*objectState{testID: {content: testContent}}
	deleted := map[string]*objectState{testID: {content: testContent, deleteStart: 1, deleteAck: 2}}

	disks.contents = map[contentPrefix][]copyFile{}
	require.NoError(t, disks.checkObjects(deleted))
	addCopy("first", formReplica, 0, true)
	addCopy("first", formReplica, 0, true)
	require.ErrorContains(t, disks.checkObjects(live), "is only in")
	require.ErrorContains(t, disks.checkObjects(deleted), "is still in")
	addCopy("second", formReplica, 0, true)
	require.NoError(t, disks.checkObjects(live))

	disks.files, disks.contents = nil, map[contentPrefix][]copyFile{}
	for fragment := range byte(stripeWidth) {
		require.ErrorContains(t, disks.checkObjects(live), "is only in")
		addCopy(fmt.Sprint("node-", fragment), 1+fragment/4, fragment, fragment == 0)
	}
	require.NoError(t, disks.checkObjects(live))
}

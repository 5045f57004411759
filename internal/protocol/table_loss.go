package protocol

import "github.com/mipic/haystore/internal/cluster/errcode"

// AcceptNameLoss is an operator's decision to serve the names that are left. It has no effect on a group that has lost none.
var AcceptNameLoss = NewDirectoryMethod[Empty, Empty]("AcceptNameLoss", AllowNodes|LeaderOnly)

// ErrTableNotMerged has the code of any other retryable error, so that only its message identifies it.
var ErrTableNotMerged = errcode.Errorf(errcode.Unavailable, "the name table is new or was rolled back, and has not merged the other site's names yet")

// ErrNamesLost explains why a group serves nothing, and names the remedy.
var ErrNamesLost = errcode.Errorf(errcode.NamesLost, "the name table was restored, rolled back or created again, and may lack acknowledged writes: "+
	"bring back a current directory, or run \"haystore admin accept-name-loss\" to serve the names that are left")

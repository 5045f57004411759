package admin

import (
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// This file has the endpoints that pass one call to one site's directory.

// OperationRequest starts an operation on one volume or, if Volume is empty, on all.
type OperationRequest struct {
	Kind   protocol.OperationKind `json:"kind"`
	Volume string                 `json:"volume,omitempty"`
	// IsForced applies only to a compaction of all volumes.
	IsForced bool `json:"force,omitempty"`
	// PurgesTrash does too. A client sends false, so that a node of cluster version 5 refuses the request instead of purging.
	PurgesTrash *bool `json:"purge_trash,omitempty"`
}

// Operation is the progress of an operation in one site. A scrub counts stores, and the others count volumes.
type Operation struct {
	Total    int      `json:"total"`
	Done     int      `json:"done"`
	Skipped  int      `json:"skipped"`
	Failed   int      `json:"failed"`
	Finished bool     `json:"finished"`
	Problems []string `json:"problems,omitempty"`

	VerifiedBytes   int64 `json:"verified_bytes,omitempty"`
	RepairedNeedles int   `json:"repaired_needles,omitempty"`
	DamagedShards   int   `json:"damaged_copies,omitempty"`
}

// RestartCheck says whether a site keeps its reads, uploads and quorum without one process.
type RestartCheck struct {
	Safe    bool     `json:"safe"`
	Reasons []string `json:"reasons,omitempty"`
	// RequiresSequentialRestart is set if no wait lets the rack's nodes stop together.
	RequiresSequentialRestart bool `json:"sequential,omitempty"`
}

// AuditPage lists volumes that lack shards in one site. Next is empty on the last page.
type AuditPage struct {
	Volumes []UnderReplicatedVolume `json:"volumes"`
	// UnverifiedTails and UnverifiedTailCount are those of protocol.AuditVolumesResponse.
	UnverifiedTails     []string `json:"unverified_tails,omitempty"`
	UnverifiedTailCount int      `json:"unverified_tail_count,omitempty"`
	Next                string   `json:"next,omitempty"`
}

// UnderReplicatedVolume is a volume with Readable of its Nominal shards, of which reading every needle takes Required.
type UnderReplicatedVolume struct {
	Site     string `json:"site"`
	Volume   string `json:"volume"`
	Readable int    `json:"readable"`
	Required int    `json:"required"`
	Nominal  int    `json:"nominal"`
	Reason   string `json:"reason"`
	Repair   string `json:"repair,omitempty"`
	// MissingNeedles and Unconfirmed are explained in protocol.UnderReplicatedVolume.
	MissingNeedles int  `json:"missing_needles,omitempty"`
	Unconfirmed    bool `json:"unconfirmed,omitempty"`
}

type memberRequest struct {
	Address string `json:"address"`
}

// parseVolume accepts the 16 hexadecimal digits of logs and file names, or the ID of an object in the volume.
func parseVolume(text string) (cluster.VolumeID, error) {
	if number, err := strconv.ParseUint(text, 16, 64); err == nil && len(text) == 16 {
		return cluster.VolumeID(number), nil
	}
	idText, _, _ := strings.Cut(text, ".")
	id, err := objectid.Parse([]byte(idText))
	if err != nil {
		return 0, errcode.Errorf(errcode.Invalid, "volume is %q, expected 16 hexadecimal digits or an object ID", text)
	}
	return id.Needle.Volume, nil
}

func parseOperationID(r *http.Request) (protocol.OperationID, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 16, 64)
	if err != nil {
		return 0, errcode.Errorf(errcode.Invalid, "operation ID is %q, expected up to 16 hexadecimal digits", r.PathValue("id"))
	}
	return protocol.OperationID(id), nil
}

func startOperation(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	body, err := decodeBody[OperationRequest](r)
	if err != nil {
		return nil, err
	}
	request := protocol.StartOperationRequest{Kind: body.Kind, IsForced: body.IsForced}
	if request.ID, err = parseOperationID(r); err != nil {
		return nil, err
	}
	if body.Volume != "" {
		volume, err := parseVolume(body.Volume)
		if err != nil {
			return nil, err
		}
		request.Volume = &volume
	} else if request.KeepsTrash = body.Kind == protocol.OperationCompact && (body.PurgesTrash == nil || !*body.PurgesTrash); request.KeepsTrash {
		if versions, err := rpc.CallDirectory(r.Context(), directory, protocol.GetSiteVersions, protocol.Empty{}); err != nil {
			return nil, err
		} else if versions.Committed < cluster.Version6 {
			return nil, errcode.Errorf(errcode.Invalid, "a compaction that keeps the trash needs cluster version %d: commit the upgrade first", cluster.Version6)
		}
	}
	progress, err := rpc.CallDirectory(r.Context(), directory, protocol.StartOperation, request)
	return convertOperation(progress), err
}

func getOperation(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	id, err := parseOperationID(r)
	if err != nil {
		return nil, err
	}
	progress, err := rpc.CallDirectory(r.Context(), directory, protocol.GetOperation, id)
	return convertOperation(progress), err
}

func convertOperation(o protocol.Operation) Operation {
	return Operation{
		Total: o.TotalCount, Done: o.DoneCount, Skipped: o.SkippedCount, Failed: o.FailedCount, Finished: o.Finished, Problems: o.Problems,
		VerifiedBytes: o.Scrub.VerifiedBytes, RepairedNeedles: o.Scrub.RepairedNeedles, DamagedShards: o.Scrub.DamagedShards,
	}
}

func auditVolumes(r *http.Request, directory *rpc.DirectoryClient) (_ any, err error) {
	var request protocol.PageRequest
	if cursor := r.URL.Query().Get("cursor"); cursor != "" {
		if request.Start, err = parseVolume(cursor); err != nil {
			return nil, err
		}
	}
	response, err := rpc.CallDirectory(r.Context(), directory, protocol.AuditVolumes, request)
	page := AuditPage{Volumes: []UnderReplicatedVolume{}, UnverifiedTailCount: response.UnverifiedTailCount}
	for _, id := range response.UnverifiedTails {
		page.UnverifiedTails = append(page.UnverifiedTails, id.String())
	}
	for _, volume := range response.Volumes {
		page.Volumes = append(page.Volumes, UnderReplicatedVolume{
			Site: directory.Site.String(), Volume: volume.Volume.String(), Reason: volume.Reason, Repair: volume.Repair,
			Readable: volume.ReadableCount, Required: volume.RequiredCount, Nominal: volume.NominalCount,
			MissingNeedles: volume.MissingCount, Unconfirmed: volume.IsUnconfirmed,
		})
	}
	if response.More {
		page.Next = response.Next.String()
	}
	return page, err
}

func getNode(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	site, err := rpc.CallDirectory(r.Context(), directory, protocol.GetSiteStatus, protocol.SiteStatusRequest{Node: r.PathValue("name")})
	if err != nil {
		return nil, err
	}
	return convertNode(site.Nodes[0]), nil
}

func addMember(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	body, err := decodeBody[memberRequest](r)
	if err != nil {
		return nil, err
	}
	if _, port, err := net.SplitHostPort(body.Address); err != nil || port == "" {
		return nil, errcode.Errorf(errcode.Invalid, "address is %q, expected HOST:PORT", body.Address)
	}
	return rpc.CallDirectory(r.Context(), directory, protocol.AddDirectoryMember, protocol.AddDirectoryMemberRequest{Name: r.PathValue("name"), Address: body.Address})
}

func removeMember(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return rpc.CallDirectory(r.Context(), directory, protocol.RemoveDirectoryMember, protocol.NameRequest{Name: r.PathValue("name")})
}

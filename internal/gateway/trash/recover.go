package trash

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/storedheaders"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/protocol"
)

const readTimeout = 20 * time.Second

// namedMediaType is that of a recovered named object, whose own type was in its row.
const namedMediaType = "application/octet-stream"

var (
	errLive   = errors.New("it is not deleted")
	errErased = errors.New("its bytes have been erased")
)

// The refusals of CopyObject that an administrator has intended.
var (
	ErrEraseRequested = errors.New("an administrator has erased it")
	ErrTakenDown      = errors.New("it was taken down")
)

// RecoverObjects stores deleted objects again under new IDs. The old IDs stay deleted.
func (s *Service) RecoverObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, verified, err := s.verifyIDs(ctx, texts, protocol.ObjectRefused)
	for _, id := range verified {
		// A failure must not hide the new IDs of earlier objects.
		if err := s.recoverObject(ctx, id); err != nil {
			id.outcome.State, id.outcome.Detail = protocol.ObjectRefused, err.Error()
		}
	}
	return outcomes, err
}

func (s *Service) recoverObject(ctx context.Context, id verifiedID) error {
	recovered, entry, err := s.CopyObject(ctx, id.ID, false, nil)
	if entry.RecordOutcome(err == nil); err == nil {
		id.outcome.State, id.outcome.Detail = protocol.ObjectRecovered, recovered.String()
	} else if errors.Is(err, errLive) {
		id.outcome.State, err = protocol.ObjectLive, nil
	}
	return err
}

// CopyObject stores a deleted object again. If isForKey, the copy is named and has binding, and the original may await its delete in the
// garbage queue. The caller must record the outcome of entry, which may be nil, also after an error.
func (s *Service) CopyObject(ctx context.Context, id objectid.ID, isForKey bool, binding []byte) (recovered objectid.ID, entry *ledger.Entry, _ error) {
	copies, err := s.checkRecoverable(ctx, id, isForKey)
	if err != nil {
		return recovered, nil, err
	}
	grant, err := s.Objects.AcquireCopyMemory(ctx, int(min(id.Size, manifest.PartSize)))
	if err != nil {
		return recovered, entry, err
	}
	defer grant.Release()
	content, err := s.openDeleted(ctx, id)
	if err != nil {
		return recovered, entry, err
	}
	upload, err := s.Objects.AdmitUpload(ctx, id.Size, 0)
	if err != nil {
		return recovered, entry, err
	}
	defer upload.Close()
	if upload.Tenant = id.Tenant; isForKey {
		content.IsNamed, content.MediaType, content.Binding = true, "", binding
	}
	recovered, err = upload.StoreObject(content)
	if err != nil {
		return recovered, entry, err
	}
	entry = upload.DeferOutcome()
	links := []metadata.CopyLink{{Object: id.Needle.WithFlag(cluster.RecoveryKey), CopyID: recovered.FormatUnsigned()}}
	// A takedown follows only direct links, so the new object also gets those of the original.
	for _, copied := range append(inheritCopies(copies, id.Needle, recovered.Needle), id) {
		links = append(links, metadata.CopyLink{Object: recovered.Needle, CopyID: copied.FormatUnsigned()})
	}
	err = s.Objects.Deletion.CommitLinks(ctx, links)
	if err == nil {
		err = s.checkTakedownMark(ctx, id.Needle) // a takedown may have completed during the copy
	}
	if err != nil {
		ctx = context.WithoutCancel(ctx)
		s.Objects.Deletion.DiscardNeedlesDurably(ctx, s.Objects.ListNeedles(ctx, []objectid.ID{recovered})...)
	}
	return recovered, entry, err
}

// checkRecoverable returns the linked copies of id.
func (s *Service) checkRecoverable(ctx context.Context, id objectid.ID, mayBeLive bool) ([]objectid.ID, error) {
	sequence, mark := uint32(id.Needle.Sequence), uint32(id.Needle.WithFlag(cluster.TakedownMark).Sequence)
	eraseMark := uint32(id.Needle.WithFlag(cluster.EraseMark).Sequence)
	isExpired, clockErr := s.Objects.ExpiryClock.IsExpired(id)
	located, err := s.locateDeleted(ctx, id.Needle.Volume, roaring.BitmapOf(sequence, mark, eraseMark))
	switch {
	case err != nil:
		return nil, err
	case located.Deleted.ToBitmap().Contains(mark):
		return nil, ErrTakenDown
	case located.Deleted.ToBitmap().Contains(eraseMark):
		return nil, ErrEraseRequested
	case clockErr != nil:
		return nil, clockErr
	case isExpired:
		return nil, errors.New("it has expired")
	case !located.Deleted.ToBitmap().Contains(sequence) && !mayBeLive:
		return nil, errLive
	case located.UnreplayedLog != "":
		return nil, errors.New(located.UnreplayedLog)
	}
	return parseCopyIDs(located.CopyLinks)
}

// checkTakedownMark fails unless both directories answer that key has no takedown mark and no erase mark.
func (s *Service) checkTakedownMark(ctx context.Context, key cluster.NeedleKey) error {
	mark, eraseMark := uint32(key.WithFlag(cluster.TakedownMark).Sequence), uint32(key.WithFlag(cluster.EraseMark).Sequence)
	located, err := s.locateDeleted(ctx, key.Volume, roaring.BitmapOf(mark, eraseMark))
	if located.Deleted.ToBitmap().Contains(mark) {
		return ErrTakenDown
	}
	if located.Deleted.ToBitmap().Contains(eraseMark) {
		return ErrEraseRequested
	}
	return err
}

func (s *Service) openDeleted(ctx context.Context, id objectid.ID) (objects.Content, error) {
	data, section, err := s.readDeleted(ctx, objects.NewProbe(id))
	mediaType, headers := storedheaders.SplitSection(section)
	content := objects.Content{
		Body: bytes.NewReader(data), MediaType: cmp.Or(mediaType, objectid.GetMediaType(id.MediaCode), namedMediaType),
		ExpiresUnix: id.ExpiresUnix, Headers: headers,
		IsAbandoned: func() bool { return ctx.Err() != nil },
		VerifyBody: func(checksum uint32) error {
			if checksum != id.Checksum {
				return fmt.Errorf("%w: content has checksum %08x, ID has %08x", needle.ErrCorrupt, checksum, id.Checksum)
			}
			return nil
		},
	}
	if err == nil && id.IsManifest {
		parts := &deletedParts{service: s, ctx: ctx}
		parts.manifest, err = manifest.Decode(data, id.Size, id.Checksum)
		content.Body = parts
	}
	return content, err
}

// readDeleted returns a whole needle from the first shard, in either site, that has it intact or can decode it.
func (s *Service) readDeleted(ctx context.Context, query reader.Query) (content []byte, mediaType string, _ error) {
	located, failure := s.locateDeleted(ctx, query.Needle.Volume, roaring.New())
	byForm := func(left, right protocol.JobSource) int {
		return cmp.Compare(left.Report.Info.Form, right.Report.Info.Form)
	}
	for _, shard := range slices.SortedStableFunc(slices.Values(located.Shards), byForm) { // parity comes last
		callCtx, cancel := context.WithTimeout(ctx, readTimeout)
		content, mediaType, err := reader.ReadDeleted(callCtx, s.Directory.Client, shard, located.Shards, query)
		if cancel(); err == nil {
			return content, mediaType, nil
		} else if !errors.Is(err, errcode.ErrNotHeld) {
			failure = err
		}
	}
	if failure != nil {
		return nil, "", failure
	}
	return nil, "", s.explainAbsence(ctx, query.Needle)
}

// explainAbsence returns errErased only on the evidence that CheckPurge needs.
func (s *Service) explainAbsence(ctx context.Context, key cluster.NeedleKey) error {
	found, err := s.findStoredCopies(ctx, key.Volume, roaring.BitmapOf(uint32(key.Sequence)), contentSearch{})
	if err == nil && (found.blocker != "" || !found.stored.IsEmpty()) {
		return fmt.Errorf("its bytes are unavailable, so try again later: %s", cmp.Or(found.blocker, "the store that has them did not serve them"))
	}
	return cmp.Or(err, errErased)
}

// deletedParts streams the parts of a deleted large object.
type deletedParts struct {
	service   *Service
	ctx       context.Context
	manifest  manifest.Manifest
	nextIndex int
	current   bytes.Reader
}

func (p *deletedParts) Read(destination []byte) (int, error) {
	if p.current.Len() == 0 {
		if p.nextIndex == len(p.manifest.Parts) {
			return 0, io.EOF
		}
		part, layout := p.manifest.Parts[p.nextIndex], needle.Layout{ContentLength: p.manifest.GetPartLength(p.nextIndex)}
		content, _, err := p.service.readDeleted(p.ctx, reader.Query{Needle: part.Needle, Layout: layout, Checksum: part.Checksum, HasChecksum: true})
		if err != nil {
			return 0, fmt.Errorf("part %d: %w", p.nextIndex, err)
		}
		p.nextIndex++
		p.current.Reset(content)
	}
	return p.current.Read(destination)
}

package reconstruction

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	decodeTimeout = 5 * time.Second
	// A degraded read holds a buffer for each fragment of its stripe, including its output. It counts as at least
	// minDecodeBytes of each, so that the memory budget also bounds the number of reads.
	minDecodeBytes = 32 << 10
	// windowInputBytes holds the ranges from which one window is decoded.
	windowInputBytes = (cluster.NarrowFragments - 1) * maxWindowBytes
	// MinMemory admits a read of the largest record.
	MinMemory = units.Bytes(memory.MaxRecordBytes + windowInputBytes)
	// maxReportedNeedles bounds the reports that one corrupt range causes.
	maxReportedNeedles = 8
)

// degradedRead is one DecodeNeedle call on one of this store's parity fragments.
type degradedRead struct {
	*Decoder
	request protocol.DecodeRequest
	parity  *store.Shard
	indexes volume.StripeIndexes
	// The range to decode is extent of the data fragment lost.
	lost   int
	extent index.Extent
	// peerPurged, once loaded, has the needles that the other parity fragment has purged.
	peerPurged *roaring.Bitmap
}

// serveDecode serves protocol.DecodeNeedle.
func (d *Decoder) serveDecode(ctx context.Context, request protocol.DecodeRequest) (data buffer.Ref, isHot bool, err error) {
	if isHot, err = d.Store.RecordRemoteRead(request.Read); err != nil {
		return buffer.Ref{}, false, err
	}
	start := time.Now()
	checkLease := func() error {
		ctx, cancel := context.WithTimeout(ctx, decodeTimeout)
		defer cancel()
		return d.Store.CheckLease(ctx, request.Read.Needle)
	}
	if err = checkLease(); err == nil {
		if data, err = d.decodeFromAnyStripe(ctx, request); err == nil {
			// The lease may have expired, or the needle been deleted, during the reads.
			err = checkLease()
		}
	}
	d.metrics.decodes.WithLabelValues(store.GetOutcomeLabel(err)).Inc()
	if err != nil {
		data.Release()
		return buffer.Ref{}, false, err
	}
	d.metrics.decodeSeconds.Observe(time.Since(start).Seconds())
	return data, isHot, nil
}

// serveDeletedDecode serves protocol.DecodeDeletedNeedle.
func (d *Decoder) serveDeletedDecode(ctx context.Context, request protocol.DecodeRequest) (data buffer.Ref, isHot bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, decodeTimeout)
	defer cancel()
	data, err = d.decodeFromAnyStripe(ctx, request)
	return data, false, err
}

// decodeFromAnyStripe tries each parity fragment of the volume: during a rewrite the store may hold two stripes'.
func (d *Decoder) decodeFromAnyStripe(ctx context.Context, request protocol.DecodeRequest) (data buffer.Ref, err error) {
	err = errcode.ErrNotHeld
	for _, shard := range d.Store.ListShards(request.Read.Needle.Volume) {
		if shard.GetInfo().Form != cluster.ParityFragment {
			continue
		}
		read := degradedRead{Decoder: d, request: request, parity: shard}
		if err = read.locateRange(); err == nil {
			if request.Read.Length == 0 {
				break
			}
			if data, err = read.decodeRange(ctx); err == nil {
				break
			}
		}
	}
	return data, err
}

// chargeReply takes over decoded, which outlives its share of the decoder's memory.
func (d *Decoder) chargeReply(ctx context.Context, volumeID cluster.VolumeID, decoded buffer.Ref) (buffer.Ref, error) {
	defer decoded.Release()
	return d.Store.ReadForReply(ctx, volumeID, len(decoded.Bytes), 0, func() (buffer.Ref, error) { return decoded.Retain(), nil })
}

func (d *degradedRead) locateRange() (err error) {
	read := d.request.Read
	if d.indexes, err = d.parity.LoadStripeIndexesForeground(); err != nil {
		if store.IsDamage(err) {
			d.Store.ReportBadNeedle(read.Needle)
		}
		return d.parity.ClassifyReadError(err)
	}
	d.lost = d.parity.GetInfo().Stripe.FindFragment(read.Needle.Sequence)
	record, _ := d.indexes[d.lost].Locate(read.Needle.Sequence)
	if record.Length == 0 || d.parity.ListPurgedNeedles().Contains(uint32(read.Needle.Sequence)) {
		return errcode.ErrNotHeld // only a tombstone is evidence of a delete
	}
	if read.Offset < 0 || read.Length < 0 || int64(read.Offset) > record.Length-int64(read.Length) {
		return errcode.Errorf(errcode.Invalid, "read has offset %d and length %d in a record of %d bytes", read.Offset, read.Length, record.Length)
	}
	d.extent = index.Extent{Offset: record.Offset + int64(read.Offset), Length: int64(read.Length)}
	return nil
}

func (d *degradedRead) getWidth() int { return len(d.indexes) }

func (d *degradedRead) decodeRange(ctx context.Context) (buffer.Ref, error) {
	bufferCount := d.getWidth() + cluster.ParityFragments
	if len(d.request.Holders) != bufferCount || len(d.request.IsImpaired) != bufferCount { // the route of another stripe
		return buffer.Ref{}, errcode.ErrNotHeld
	}
	windows := listWindows(needle.Span{Offset: d.request.Read.Offset, Length: d.request.Read.Length}, bufferCount, units.Bytes(d.memory.GetStatus().Limit))
	memoryBytes := bufferCount * max(int(d.extent.Length), minDecodeBytes)
	if len(windows) > 1 {
		memoryBytes = int(d.extent.Length) + windowInputBytes
	}
	grant, err := d.memory.AcquireForRead(ctx, memoryBytes, d.request.Read.MaxWait)
	if err != nil {
		return buffer.Ref{}, err
	}
	defer grant.Release()
	ctx, cancel := context.WithTimeout(ctx, decodeTimeout)
	defer cancel()
	output := buffer.Get(int(d.extent.Length))
	err = d.decodeWindows(ctx, windows, output.Bytes)
	if err == nil {
		if read := d.request.Read; read.Offset == 0 && read.Length >= needle.HeaderSize {
			needle.ClearInvalidHeader(output.Bytes, read.Needle, d.parity.GetInfo().Salt)
		}
		return d.chargeReply(ctx, d.request.Read.Needle.Volume, output)
	}
	output.Release()
	if errors.Is(err, needle.ErrCorrupt) {
		return buffer.Ref{}, errcode.Errorf(errcode.Corrupt, "decode: %v", err)
	}
	if errors.Is(err, errcode.ErrBusy) {
		return buffer.Ref{}, errcode.BusyError(errcode.GetExpectedLatency(err))
	}
	// The code of one fragment's error does not describe the needle.
	return buffer.Ref{}, errcode.Errorf(errcode.Unavailable, "decode %s: %v", d.request.Read.Needle, err)
}

// decodeWindows fills output, which holds the whole range, one window at a time.
func (d *degradedRead) decodeWindows(ctx context.Context, windows []needle.Span, output []byte) error {
	for _, window := range windows {
		narrowed := *d // late reads of a fragment may outlive their window
		offset := window.Offset - d.request.Read.Offset
		narrowed.request.Read.Offset, narrowed.request.Read.Length = window.Offset, window.Length
		narrowed.extent = index.Extent{Offset: d.extent.Offset + int64(offset), Length: int64(window.Length)}
		lateFragments, err := narrowed.decodeExtent(ctx, output[offset:][:window.Length])
		if err != nil {
			return err
		}
		for _, fragment := range lateFragments {
			d.request.IsImpaired[fragment] = true
		}
	}
	return nil
}

func (d *degradedRead) decodeExtent(ctx context.Context, output []byte) (lateFragments []int, err error) {
	gathered := newFragmentFetch(d.listFragments(), cmp.Or(d.request.Read.MaxWait, decodeTimeout), &d.hedges,
		func(fragment int, maxWait time.Duration) (buffer.Ref, error) {
			return d.readRange(ctx, fragment, maxWait)
		})
	gathered.diskLatency = d.parity.Disk.Scheduler.PredictLatency(0)
	defer d.endFragmentFetch(gathered)

	err = gathered.awaitRanges(ctx, d.getWidth())
	if err == nil {
		if err = d.decodeVerified(gathered, output); errors.Is(err, needle.ErrCorrupt) {
			// With one more range, some choice excludes a single corrupt one.
			if gathered.awaitRanges(ctx, d.getWidth()+1) == nil {
				err = d.decodeVerified(gathered, output)
			}
		}
	}
	if errors.Is(err, needle.ErrCorrupt) && d.loadPeerPurged(ctx, gathered.arrived) {
		err = d.decodeVerified(gathered, output)
	}
	return gathered.pending, err
}

// loadPeerPurged returns false unless the other parity fragment has arrived. The two differ only during a purge.
func (d *degradedRead) loadPeerPurged(ctx context.Context, arrived []int) bool {
	info := d.parity.GetInfo()
	for _, fragment := range arrived {
		if fragment >= d.getWidth() && fragment != int(info.Fragment) {
			d.peerPurged = d.Sources.OpenSet(source.Options{
				Volume: info.Volume, Salt: info.Salt, Holders: d.request.Holders[fragment:][:1],
				IsUsable: func(other cluster.ShardInfo) bool { return int(other.Fragment) == fragment },
			}).ListPurgedNeedles(ctx, info.Stripe)
		}
	}
	return d.peerPurged != nil
}

func (d *degradedRead) newDecoder() erasure.PurgedStripe {
	info, purged := d.parity.GetInfo(), d.parity.ListPurgedNeedles()
	decoder := erasure.PurgedStripe{Volume: info.Volume, Salt: info.Salt, Indexes: d.indexes}
	for parity := range decoder.Purged {
		decoder.Purged[parity] = cmp.Or(d.peerPurged, purged)
	}
	decoder.Purged[int(info.Fragment)-d.getWidth()] = purged
	return decoder
}

// listFragments lists the fragments that can be read: this one, then data before the other parity.
func (d *degradedRead) listFragments() []spare {
	own := int(d.parity.GetInfo().Fragment)
	fragments := []spare{{fragment: own}}
	for fragment, holder := range d.request.Holders {
		switch {
		case fragment == own || fragment == d.lost:
		case d.isPastEnd(fragment) || holder.Address != "" && !d.request.IsImpaired[fragment]:
			fragments = append(fragments, spare{fragment: fragment})
		case holder.Address != "":
			fragments = append(fragments, spare{fragment, unbudgetedHedgeDelay})
		}
	}
	return fragments
}

// isPastEnd reports whether the range lies wholly in a data fragment's zero extension.
func (d *degradedRead) isPastEnd(fragment int) bool {
	return fragment < d.getWidth() && d.extent.Offset >= d.indexes[fragment].GetAreaBytes()
}

func (d *degradedRead) readRange(ctx context.Context, fragment int, maxWait time.Duration) (data buffer.Ref, err error) {
	info, length := d.parity.GetInfo(), int(d.extent.Length)
	if d.isPastEnd(fragment) {
		data = buffer.Get(length)
		clear(data.Bytes)
		return data, nil
	}
	if fragment == int(info.Fragment) {
		data, err = d.parity.ReadForeground(ctx, d.extent.Offset, length, maxWait)
	} else {
		request := fragmentRequest{Volume: info.Volume, Stripe: info.Stripe.ID, Fragment: fragment, Offset: d.extent.Offset, Length: length, MaxWait: maxWait}
		data, _, err = rpc.CallRead(ctx, d.Client, d.request.Holders[fragment], readFragment, request)
	}
	if !errors.Is(err, errcode.ErrBusy) {
		d.metrics.decodeBytes.Add(float64(length))
	}
	return data, err
}

// decodeVerified decodes from each choice of the gathered ranges until the result verifies.
func (d *degradedRead) decodeVerified(gathered *fragmentFetch, output []byte) (err error) {
	for attempt, combination := range erasure.ListCombinations(gathered.arrived, d.getWidth()) {
		if err = cmp.Or(d.newDecoder().Decode(gathered.selectRanges(combination), d.extent.Offset, d.lost, output), d.verifyRange(output)); err != nil {
			continue
		}
		for _, fragment := range gathered.arrived {
			if attempt > 0 && !slices.Contains(combination, fragment) {
				d.reportBadFragment(fragment)
			}
		}
		return nil
	}
	return err
}

// verifyRange checks the chunks and the media type that data covers. The gateway does so again at the last hop.
func (d *degradedRead) verifyRange(data []byte) error {
	layout, read := d.request.Layout, d.request.Read
	if layout == nil || layout.ContentLength < 0 || layout.ContentLength > needle.MaxContentLength || layout.MediaTypeLength < 0 {
		return nil
	}
	covers := func(span needle.Span) bool { return span.Offset >= read.Offset && span.End() <= read.Offset+len(data) }
	for chunk := range layout.CountChunks() {
		content := needle.Span{Offset: chunk * needle.ChunkSize, Length: layout.LocateChunk(chunk).Length}
		if span := layout.LocateContent(content); covers(span) {
			if _, _, err := layout.VerifyContent(read.Needle, content, data[span.Offset-read.Offset:], nil); err != nil {
				return err
			}
		}
	}
	if span := layout.LocateMediaType(); covers(span) {
		_, err := layout.VerifyMediaType(read.Needle, data[span.Offset-read.Offset:])
		return err
	}
	return nil
}

// reportBadFragment asks the holder of a fragment that spoiled the decoding to check the range.
func (d *degradedRead) reportBadFragment(fragment int) {
	holder, key := d.request.Holders[fragment], d.request.Read.Needle
	if fragment == int(d.parity.GetInfo().Fragment) {
		holder = d.Store.GetNode().Endpoint
	}
	if fragment >= d.getWidth() {
		d.Sources.ReportBadNeedle(holder, key)
		return
	}
	reportCount := 0
	for sequence, record := range d.indexes[fragment].IterateFrom(d.indexes[fragment].FindSequence(d.extent.Offset)) {
		if record.Offset >= d.extent.End() || reportCount == maxReportedNeedles {
			return
		}
		if record.Length > 0 {
			d.Sources.ReportBadNeedle(holder, cluster.NeedleKey{Volume: key.Volume, Sequence: sequence})
			reportCount++
		}
	}
}

// endFragmentFetch releases the ranges. The garbage collector takes those that are still to arrive.
func (d *degradedRead) endFragmentFetch(gathered *fragmentFetch) {
	gathered.pieces.Release()
	if gathered.isHedged {
		d.metrics.decodeHedges.Inc()
	} else if len(gathered.arrived) >= d.getWidth() {
		d.hedges.RecordLatency(time.Since(gathered.start))
	}
}

// serveFragment needs no lease: the parity holder that calls it answers under its own.
func (d *Decoder) serveFragment(ctx context.Context, request fragmentRequest) (_ buffer.Ref, isHot bool, _ error) {
	for _, shard := range d.Store.ListShards(request.Volume) {
		if info := shard.GetInfo(); info.Form != cluster.Replica && info.Stripe.ID == request.Stripe && int(info.Fragment) == request.Fragment {
			data, err := shard.Disk.ReadForReply(ctx, request.Length, request.MaxWait, func() (buffer.Ref, error) {
				return shard.ReadForeground(ctx, request.Offset, request.Length, request.MaxWait)
			})
			return data, false, err
		}
	}
	return buffer.Ref{}, false, errcode.ErrNotHeld
}

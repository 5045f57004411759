package source

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// decodeRange returns an unverified range of a data fragment, decoded from others in the called site. It crosses the
// link once, where its inputs would each cross it.
var decodeRange = protocol.NewNodeMethod[decodeRequest, protocol.Empty]("DecodeCopyRange", protocol.AllowRemoteNode|protocol.BulkData|protocol.Budgeted)

type decodeRequest struct {
	// Inputs is sorted by fragment.
	Inputs   []protocol.JobSource `cbor:"Inputs"`
	Fragment uint8                `cbor:"Fragment"`
	Offset   int64                `cbor:"Offset"`
	Length   int                  `cbor:"Length"`
	Priority metadata.JobPriority `cbor:"Priority"`
}

func (r decodeRequest) isValid(site cluster.Site) bool {
	previous, width := -1, len(r.Inputs)
	for _, input := range r.Inputs {
		fragment := input.Report.Info.Fragment
		if input.Report.Info.Stripe.GetWidth() != width || input.Report.Info.Form != input.Report.Info.Stripe.GetForm(fragment) {
			return false
		}
		if int(fragment) <= previous || int(fragment) >= width+cluster.ParityFragments || fragment == r.Fragment || input.Endpoint.Site != site {
			return false
		}
		previous = int(fragment)
	}
	return int(r.Fragment) < width && r.Offset >= 0 && r.Length > 0 && r.Length <= remotePieceBytes
}

// decodeAcrossLink calls the holder of the last input, whose parity fragment has the stripe's indexes.
func (r reader) decodeAcrossLink(ctx context.Context, offset int64, length int) (buffer.Ref, error) {
	h := r.inputs[len(r.inputs)-1].holder
	return h.readAcrossLink(ctx, offset, length, func(ctx context.Context, offset int64, length int) (buffer.Ref, error) {
		request := decodeRequest{Fragment: uint8(r.fragment), Offset: offset, Length: length, Priority: h.options.Priority}
		for _, input := range r.inputs {
			request.Inputs = append(request.Inputs, protocol.JobSource{Endpoint: input.holder.endpoint, Report: input.report})
		}
		// The timeout outlasts that of a silent input, for which the holder must not be blamed.
		_, decoded, err := callHolder(ctx, h, 2*h.options.Timeout, decodeRange, nil, request)
		if h.options.CountBytes(OtherSite, len(decoded.Bytes)); err == nil && len(decoded.Bytes) != length {
			defer decoded.Release()
			return buffer.Ref{}, errcode.Errorf(errcode.Corrupt, "store %s decoded %d bytes, expected %d", h.endpoint.Address, len(decoded.Bytes), length)
		}
		return decoded, err
	})
}

func (o *Opener) serveDecode(ctx context.Context, request decodeRequest) (_ protocol.Empty, decoded buffer.Ref, err error) {
	if !request.isValid(o.store.GetNode().Endpoint.Site) {
		return protocol.Empty{}, decoded, errcode.Errorf(errcode.Invalid, "cannot decode %d bytes at offset %d of fragment %d from these inputs", request.Length, request.Offset, request.Fragment)
	}
	info := request.Inputs[0].Report.Info
	decoder := reader{fragment: int(request.Fragment)}
	for _, input := range request.Inputs {
		set := o.OpenSet(Options{Volume: info.Volume, Salt: info.Salt, Priority: request.Priority, Holders: []cluster.Endpoint{input.Endpoint}})
		decoder.inputs = append(decoder.inputs, &heldShard{holder: set.holders[0], report: input.Report})
	}
	if decoded, err = decoder.readRange(ctx, request.Offset, request.Length); err != nil {
		err = errcode.Errorf(errcode.NotHeld, "decode fragment %d: %v", request.Fragment, err) // so the caller tries other inputs with this store
	}
	return protocol.Empty{}, decoded, err
}

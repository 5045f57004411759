// Package locations defines how a gateway tells a client the holders of an object, and caches such answers.
package locations

import (
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// HeaderRouting with the value RoutingDirect lets a gateway answer a read with a redirect or StatusHot.
	HeaderRouting, RoutingDirect = "Haystore-Routing", "direct"
	// HeaderLocations accompanies a redirect to a holder.
	HeaderLocations = "Haystore-Locations"
	// StatusHot is a holder's answer that any other gateway should serve the read. HAProxy 2.6 cannot retry on 421.
	StatusHot = http.StatusTooEarly
)

// Response lists the gateways of one site that hold an object's bytes.
type Response struct {
	URLs []string `json:"urls"`
	// The answer holds for the sequence numbers in [SequenceStart, SequenceEnd) of the object's volume.
	// A SequenceEnd of 0 means the whole volume.
	SequenceStart cluster.Sequence `json:"sequence_start,omitempty"`
	SequenceEnd   cluster.Sequence `json:"sequence_end,omitempty"`
}

func (r Response) coversSequence(sequence cluster.Sequence) bool {
	return r.SequenceEnd == 0 || (r.SequenceStart <= sequence && sequence < r.SequenceEnd)
}

// Redirect is the value of HeaderLocations, in JSON.
type Redirect struct {
	Response
	// NeedsToken is set if a read without a signature needs a token.
	NeedsToken bool `json:"needs_token,omitempty"`
}

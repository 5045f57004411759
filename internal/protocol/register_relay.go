package protocol

// RelayRegister has a node send a request to the register's holders in its own site. A read or
// prepare without an Epoch takes that of the node's layout.
var RelayRegister = NewNodeMethod[RegisterRequest, RelayedAnswers]("RelayRegister", AllowRemoteNode)

// RelayedAnswers omits the holders that have failed or are late, and all if the request's Epoch is not that of Holders.
type RelayedAnswers struct {
	Holders RegisterHolders `cbor:"Holders"`
	Answers []RelayedAnswer `cbor:"Answers,omitempty"`
}

// RelayedAnswer is one holder's reply to AccessRegister.
type RelayedAnswer struct {
	Holder RegisterHolder `cbor:"Holder"`
	State  RegisterState  `cbor:"State"`
}

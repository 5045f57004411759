package protocol

// RelayRegister has a node send a request to the register's holders in its own site. A read or
// prepare without an Epoch takes that of the node's layout.
var RelayRegister = NewNodeMethod[RegisterRequest, RelayedAnswers]("RelayRegister", AllowRemoteNode)

// These calls need cluster version 6.
var (
	// RelayRegisters is RelayRegister for several requests.
	RelayRegisters = NewNodeMethod[[]RegisterRequest, []RegisterReply[RelayedAnswers]]("RelayRegisters", AllowRemoteNode)
	// WriteRegisterCopy has a node write a remote copy, which is the request's Value, to a register of its own site. It
	// returns false if that has a later copy.
	WriteRegisterCopy = NewNodeMethod[RegisterRequest, bool]("WriteRegisterCopy", AllowRemoteNode)
)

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

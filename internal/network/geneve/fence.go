package geneve

// ControlFenceQuery asks a gateway whether the host whose ID is in Version is fenced or deleted. Only in that case does
// the gateway send the header back, as a ControlFenceAnswer.
//
// A host that no gateway answers may have only retired keys. It adds that answer as the body, sealed and with FlagReturned.
// A gateway then authenticates neither, and sends the body back instead.
const (
	ControlFenceQuery  ControlType = 10
	ControlFenceAnswer ControlType = 11
)

package geneve

// ControlFenceQuery asks a gateway whether the host whose ID is in Version is fenced or deleted. Only in that case does
// the gateway send the header back, as a ControlFenceAnswer.
const (
	ControlFenceQuery  ControlType = 10
	ControlFenceAnswer ControlType = 11
)

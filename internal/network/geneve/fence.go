package geneve

// ControlFenceQuery asks a gateway whether a host is fenced or deleted. Its body is a sealed ControlFenceAnswer with the
// host's ID in Version. Only in that case does the gateway send the body back. It authenticates neither, because a rotation
// may have retired the host's key.
const (
	ControlFenceQuery  ControlType = 10
	ControlFenceAnswer ControlType = 11
)

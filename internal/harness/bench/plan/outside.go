package plan

// ProbePublicAddress is the probe of a new public address. The driver schedules it, because the system selects the address.
const ProbePublicAddress ProbeKind = "public_address"

// MakeOutsideFlowID returns an ID that no flow of a plan has. class is as for GetFlowClass.
func MakeOutsideFlowID(class int, number uint64) uint64 {
	return uint64(class+1)<<flowClassShift | 1<<(flowClassShift-2) | number
}

package plan

// ProbePublicAddress is the probe of a new public address. The driver schedules it, because the system selects the address.
const ProbePublicAddress ProbeKind = "public_address"

// MakeOutsideFlowID returns an ID that no flow of a plan has. class is as for GetFlowClass.
func MakeOutsideFlowID(class int, number uint64) uint64 {
	return uint64(class+1)<<flowClassShift | 1<<(flowClassShift-2) | number
}

// MakeNameQueryFlowID returns the ID of the queries about the change with the given index. No other flow has it.
func MakeNameQueryFlowID(changeIndex int) uint64 { return 1<<(flowClassShift-3) | uint64(changeIndex) }

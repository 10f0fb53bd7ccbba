package client

import "fmt"

// DescribeUnconfirmedFences explains why waits count hostNames, which have Host.FenceUnconfirmed, and what ends that.
// hostNames must not be empty.
func DescribeUnconfirmedFences(hostNames []string) string {
	description := fmt.Sprintf("host %[1]s has not confirmed its fence, and may still forward packets; "+
		"if it is shut down, run 'fathom host fence %[1]s --stopped'", hostNames[0])
	if len(hostNames) > 1 {
		description += fmt.Sprintf("; 'fathom host list' shows %d more such hosts", len(hostNames)-1)
	}
	return description
}

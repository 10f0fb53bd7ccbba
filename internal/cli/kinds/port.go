package kinds

import (
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// Port describes ports. Their commands also involve hosts and the local agent, so package cli defines them.
var Port = &Kind{
	Name:             "port",
	Plural:           "ports",
	Description:      "ports",
	Columns:          "name id addresses mac tags ip_forwarding host generation public_ip_addresses nat dns_name nat_block draining",
	Get:              adaptGet((*client.Client).GetPort),
	List:             adaptList((*client.Client).ListPorts),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxPorts },
}

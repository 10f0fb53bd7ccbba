package main

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestPortSelectsOnlyAnUnmarkedInterface(t *testing.T) {
	p := &plugin{portName: "cni-pod"}
	link := &netlink.LinkAttrs{HardwareAddr: net.HardwareAddr{2, 0, 0, 0, 0, 1}}
	port := &fathomv1.Port{Mac: link.HardwareAddr.String()}
	require.True(t, p.ownsInterface(link, port))
	link.Alias = p.portName
	require.False(t, p.ownsInterface(link, port), "a later ADD has marked the interface")
	require.True(t, p.ownsInterface(link, nil))
}

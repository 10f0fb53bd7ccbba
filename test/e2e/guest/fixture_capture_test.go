package guest

import "path/filepath"

// captureResolution captures the address resolution of guests, also inside VXLAN tunnels. The caller defers the result,
// which logs the packets and the guests' counters if the test has failed.
func captureResolution(guests ...*guest) (logOnFailure func()) {
	// An ARP packet in VXLAN over IPv6 has this length. Every tunneled TCP segment with timestamps is longer.
	const maxFrameLength = 112
	getPath := func(g *guest) string { return filepath.Join(g.t.ArtifactDir(), g.name+".pcapng") }
	for _, g := range guests {
		g.startDaemon("dumpcap -q -i eth0 -f 'len <= %d' -w - >%s", maxFrameLength, getPath(g))
		g.waitForSuccess("test -s %s", getPath(g))
	}
	return func() {
		for _, g := range guests {
			if g.t.Failed() {
				output, _ := g.try("tshark -n -t a -r %s -d udp.port==4780-4789,vxlan | tail -n 200; ip neighbor; ip -s link; nstat -as", getPath(g))
				g.t.Logf("%s:\n%s\nagent: %v", g.name, output, g.host.getStatus())
			}
		}
	}
}

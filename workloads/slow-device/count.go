package main

import (
	"bytes"
	"fmt"
	"net"
	"time"

	"fathom.example/fathom/internal/harness/slowlink"
)

const ipv4SourceOffset = 12

// newPacketCounter returns a function that counts an IPv4 packet from or to source, and prints the outbound and inbound
// counts when a second of Unix time has ended.
func newPacketCounter(source net.IP) func([]byte) {
	classifier, counts := slowlink.NewClassifier(nil), slowlink.Counts{}
	second := time.Now().Unix()
	return func(packet []byte) {
		now, direction := time.Now(), slowlink.Inbound
		if now.Unix() != second {
			fmt.Println("packets", second, counts)
			second = now.Unix()
			clear(counts)
		}
		if bytes.HasPrefix(packet[ipv4SourceOffset:], source.To4()) {
			direction = slowlink.Outbound
		}
		counts.Add("all", direction, 1)
		counts.Add(classifier.ClassifyPacket(now, packet, direction), direction, 1)
	}
}

// Command slow-device reads packets from a TUN device at a limited rate and writes them back, like a userspace tunnel.
// It also sends evenly spaced UDP probes through the device, and prints how many were lost when it gets SIGTERM.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeInterval = 10 * time.Millisecond
	// maxBurstDuration is the idle time for which the reader earns credit.
	maxBurstDuration = 4 * time.Millisecond
)

func main() {
	deviceName := flag.String("device", "slow0", "name of an existing TUN device")
	packetRate := flag.Int("rate", 30000, "packets per second")
	source := flag.String("source", "", "loopback address that sends the probes")
	destination := flag.String("destination", "", "loopback address that receives the probes")
	limitDelay := flag.Duration("limit-delay", 0, "time for which the rate is unlimited")
	isCounting := flag.Bool("count", false, "print the packets of each second by kind")
	flag.Parse()
	visit := func([]byte) {}
	if *isCounting {
		visit = newPacketCounter(net.ParseIP(*source))
	}
	go forwardPackets(openDevice(*deviceName), time.Second/time.Duration(*packetRate), time.Now().Add(*limitDelay), visit)

	sender, receiver := listenOnLoopback(*source), listenOnLoopback(*destination)
	var receivedCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := receiver.Read(buffer); err != nil {
				log.Fatalf("receive a probe: %v", err)
			}
		}
	}()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	ticker := time.NewTicker(probeInterval)
	for sentCount := int64(0); ; sentCount++ {
		select {
		case <-ticker.C:
			_, _ = sender.WriteTo([]byte{0}, receiver.LocalAddr()) // A refused probe counts as lost.
		case <-signals:
			time.Sleep(200 * time.Millisecond)
			fmt.Printf("probes_lost=%d/%d\n", sentCount-receivedCount.Load(), sentCount)
			return
		}
	}
}

func listenOnLoopback(address string) *net.UDPConn {
	ip := net.ParseIP(address)
	if !ip.IsLoopback() {
		log.Fatalf("address %q: expected a loopback address", address)
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip})
	if err != nil {
		log.Fatalf("listen on %s: %v", address, err)
	}
	return conn
}

func openDevice(name string) (descriptor int) {
	descriptor, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
	if err != nil {
		log.Fatalf("open /dev/net/tun: %v", err)
	}
	request, err := unix.NewIfreq(name)
	if err != nil {
		log.Fatalf("device %q: %v", name, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		log.Fatalf("attach to device %s: %v", name, err)
	}
	return descriptor
}

func forwardPackets(descriptor int, packetInterval time.Duration, limitTime time.Time, visit func([]byte)) {
	buffer := make([]byte, 1<<16)
	for dueAt := time.Now(); ; dueAt = dueAt.Add(packetInterval) {
		if delay := time.Until(dueAt); dueAt.Before(limitTime) {
			dueAt = time.Now()
		} else if delay > 0 {
			time.Sleep(delay)
		} else if delay < -maxBurstDuration {
			dueAt = time.Now().Add(-maxBurstDuration)
		}
		if size, err := syscall.Read(descriptor, buffer); err == nil {
			visit(buffer[:size])
			_, _ = syscall.Write(descriptor, buffer[:size]) // A failed write is a loss that the checker finds.
		} else if !errors.Is(err, syscall.EINTR) {
			log.Fatalf("read from the device: %v", err)
		}
	}
}

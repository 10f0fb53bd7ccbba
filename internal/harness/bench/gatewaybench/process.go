package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netns"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/underlay"
)

// forwarderProcess is a running gateway, bare forwarder or ovs-vswitchd, with the hosts that reach it.
type forwarderProcess struct {
	*hosts
	name        string
	address     netip.AddrPort
	workerCount int
	isOVS       bool
	process     *os.Process
	startedAt   time.Time
	stop        func()
}

// startProcess starts command in namespace and on cpus. The result stop kills it and waits for it.
func startProcess(command *exec.Cmd, namespace netns.NsHandle, cpus []int) (stop func(), err error) {
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan struct{})
	exited := make(chan struct{})
	var exitError error
	// The child inherits the affinity of its parent thread, and is killed if that thread ends.
	go func() {
		defer close(exited)
		exitError = runInNamespace(namespace, func() error {
			if err := pinGoroutine(cpus...); err != nil {
				return err
			}
			if err := command.Start(); err != nil {
				return err
			}
			started <- struct{}{}
			return command.Wait()
		})
	}()
	select {
	case <-exited:
		return nil, fmt.Errorf("start %s: %w", command.Path, exitError)
	case <-started:
		return func() {
			_ = command.Process.Kill() // It fails only if the process has ended.
			<-exited
		}, nil
	}
}

// startForwarder runs arguments on cpus, with one worker for each, on a free port.
func startForwarder(
	ctx context.Context, senders *hosts, name string, arguments []string, cpus []int,
) (*forwarderProcess, error) {
	port, err := senders.findFreePort()
	if err != nil {
		return nil, err
	}
	p := &forwarderProcess{
		hosts: senders, name: name, address: netip.AddrPortFrom(senders.forwarderIP, port),
		workerCount: len(cpus), startedAt: time.Now(),
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Args = append(command.Args, "--underlay-address", p.address.String(), "--workers", strconv.Itoa(len(cpus)))
	p.stop, err = startProcess(command, senders.forwarderNamespace, cpus)
	p.process = command.Process
	return p, err
}

// queuePacket queues a packet of chosen with packetLength bytes, in the forwarder's encapsulation.
func (p *forwarderProcess) queuePacket(
	codec *geneve.Codec, writer *underlay.Writer, source *underlay.Socket, chosen *flow, packetLength int,
) {
	datagram := writer.Allocate(source, p.address, p.getDatagramLength(packetLength))
	if p.isOVS {
		chosen.writePacket(datagram[copy(datagram, ovsHeaders):], ephemeralPort, chosen.servicePort)
	} else {
		chosen.writeDatagram(codec, p.ring, datagram)
	}
}

func (p *forwarderProcess) getDatagramLength(packetLength int) int {
	if p.isOVS {
		return len(ovsHeaders) + packetLength
	}
	return geneve.HeaderLength + packetLength
}

// waitUntilForwarding sends packets of probe until one comes back.
func (p *forwarderProcess) waitUntilForwarding(ctx context.Context, probe *flow) error {
	return runInNamespace(p.hostNamespace, func() error {
		sender := p.newProber()
		initial, err := p.readCounters()
		for err == nil && time.Since(p.startedAt) < startTimeout {
			p.queuePacket(&sender.codec, sender.writer, p.sources[0], probe, smallPacketLength)
			sender.writer.Flush()
			sleepError := notify.Sleep(ctx, startProbeInterval)
			current, countersError := p.readCounters()
			receivedCount, readError := discardDatagrams(sender.reader, p.sinksByPort[probe.sinkPort])
			if receivedCount > 0 || current.RxPackets > initial.RxPackets {
				return nil
			}
			_, usageError := p.readUsage()
			err = errors.Join(sleepError, countersError, readError, usageError)
		}
		return errors.Join(fmt.Errorf("%s forwarded nothing in %s", p.name, time.Since(p.startedAt)), err)
	})
}

// usage is what a process has used so far. CPU time includes the softirqs that ran in its context.
type usage struct {
	userSeconds, kernelSeconds       float64
	residentBytes, peakResidentBytes uint64
}

// clockTicksPerSecond is Linux's USER_HZ.
const clockTicksPerSecond = 100

func (p *forwarderProcess) readUsage() (usage, error) { return readUsage(p.process.Pid) }

func readUsage(processID int) (usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return usage{}, fmt.Errorf("process %d has ended: %w", processID, err)
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	return usage{
		userSeconds: float64(stat.UTime) / clockTicksPerSecond, kernelSeconds: float64(stat.STime) / clockTicksPerSecond,
		residentBytes: status.VmRSS, peakResidentBytes: status.VmHWM,
	}, errors.Join(statError, statusError)
}

// findFreePort returns a port that is free for UDP and also for TCP, on which a gateway serves the feed.
func (h *hosts) findFreePort() (uint16, error) {
	const maxAttemptCount = 100
	for attemptCount := 1; ; attemptCount++ {
		socket, err := h.listen()
		if err != nil {
			return 0, err
		}
		port := socket.Address().Port()
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			return port, errors.Join(listener.Close(), socket.Close())
		}
		if err := errors.Join(err, socket.Close()); attemptCount == maxAttemptCount {
			return 0, err
		}
	}
}

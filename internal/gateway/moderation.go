package gateway

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/fibonaccihash"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// moderationInterval separates the passes of a moderated worker; see journal/measurements/gateway-cpu.md.
	moderationInterval = 500 * time.Microsecond
	// A worker is moderated after a senderWindow whose senders have set minSenderBitCount of 64 hashed bits.
	// That takes about 44 senders, so more than one packet arrives per interval.
	senderWindow      = 20 * time.Millisecond
	minSenderBitCount = 32
)

// moderator makes a worker that serves many light senders wake once per interval instead of once per packet, as a
// network card moderates its interrupts. It counts senders, not packets, because delaying a few flows that
// wait for replies would slow them and not enlarge any batch.
type moderator struct {
	// timer is a timerfd, because the Go runtime rounds the sleeps of an idle process up to 1 ms.
	timer      *os.File
	connection syscall.RawConn
	// arm is the method value of armTimer, stored so that sleep does not allocate it.
	arm func(fd uintptr) bool
	// delay is the argument of the current sleep until the timer is armed, and then 0.
	delay    time.Duration
	armError error

	isActive    bool
	senderBits  uint64
	windowEndAt time.Time
}

func newModerator() (*moderator, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	m := &moderator{timer: os.NewFile(uintptr(fd), "timerfd")}
	m.arm = m.armTimer
	m.connection, err = m.timer.SyscallConn()
	return m, err
}

func (m *moderator) recordSenders(now time.Time, datagrams []packet.Datagram) {
	if now.After(m.windowEndAt) {
		m.isActive = bits.OnesCount64(m.senderBits) >= minSenderBitCount
		m.senderBits = 0
		m.windowEndAt = now.Add(senderWindow)
	}
	for index := 0; index < len(datagrams) && bits.OnesCount64(m.senderBits) < minSenderBitCount; index++ {
		source := datagrams[index].Source
		address := source.Addr().As16()
		value := binary.BigEndian.Uint64(address[8:])<<16 | uint64(source.Port())
		m.senderBits |= 1 << fibonaccihash.GetBucket(value, 6)
	}
}

// sleep parks the goroutine for a positive duration.
func (m *moderator) sleep(duration time.Duration) error {
	m.delay = duration
	return errors.Join(m.connection.Read(m.arm), m.armError)
}

// armTimer returns false if the goroutine is to park. The timer is never read: arming it clears its last expiry.
func (m *moderator) armTimer(fd uintptr) (isDone bool) {
	if m.delay == 0 {
		return true
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(m.delay))}
	m.delay = 0
	m.armError = os.NewSyscallError("timerfd_settime", unix.TimerfdSettime(int(fd), 0, &setting, nil))
	return m.armError != nil
}

package device

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The guests control the rate of notifications, so at most maxNotificationCount are read in each notificationInterval.
const (
	maxNotificationCount = 1024
	notificationInterval = 10 * time.Millisecond
)

// WatchDefaultRoutes calls notify with the IDs of the namespaces whose default routes have changed, until ctx ends.
// It needs CAP_NET_BROADCAST, and misses changes if the kernel's queue overflows.
func WatchDefaultRoutes(ctx context.Context, notify func(namespaceIDs map[int32]bool)) error {
	file, err := subscribeToDefaultRoutes()
	if err != nil {
		return fmt.Errorf("subscribe to the routes of namespaces: %w", err)
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	connection, err := file.SyscallConn()
	for ; err == nil; time.Sleep(notificationInterval) {
		var namespaceIDs map[int32]bool
		err = connection.Read(func(descriptor uintptr) (isDone bool) {
			namespaceIDs, isDone = readNamespaceIDs(int(descriptor))
			return isDone
		})
		if len(namespaceIDs) > 0 {
			notify(namespaceIDs)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func subscribeToDefaultRoutes() (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	const prefixLengthOffset = unix.SizeofNlMsghdr + uint32(unsafe.Offsetof(unix.RtMsg{}.Dst_len))
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: prefixLengthOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	err = errors.Join(
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, queueBytes),
		unix.SetsockoptInt(descriptor, unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_NETLINK, unix.NETLINK_LISTEN_ALL_NSID, 1),
		unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE}))
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "netlink"), nil
}

// readNamespaceIDs discards queued notifications, and returns their namespaces other than the agent's.
func readNamespaceIDs(descriptor int) (namespaceIDs map[int32]bool, hasRead bool) {
	namespaceIDs = map[int32]bool{}
	content, control := make([]byte, 1), make([]byte, unix.CmsgSpace(4))
	for range maxNotificationCount {
		_, controlLength, _, _, err := unix.Recvmsg(descriptor, content, control, 0)
		if err != nil {
			break
		}
		hasRead = true
		if controlLength >= unix.CmsgLen(4) {
			namespaceIDs[int32(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))] = true
		}
	}
	return namespaceIDs, hasRead
}

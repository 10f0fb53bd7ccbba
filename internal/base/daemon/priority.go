package daemon

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// zeroNicePriority less the nice value is the result of getpriority.
const zeroNicePriority = 20

// SetDefaultNice gives all threads the nice value, unless the process was started with another value than 0. A negative
// one needs CAP_SYS_NICE or RLIMIT_NICE.
func SetDefaultNice(nice int) error {
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || priority != zeroNicePriority {
		return os.NewSyscallError("getpriority", err)
	}
	// Each thread has its own value, and inherits that of its creator. So the list is read until it has no new thread.
	isSet := map[int]bool{}
	for setCount := -1; setCount < len(isSet); {
		setCount = len(isSet)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // Every name is a number.
			if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, nice); err != nil && err != unix.ESRCH {
				return fmt.Errorf("set nice value %d: %w", nice, err)
			}
			isSet[threadID] = true
		}
	}
	return nil
}

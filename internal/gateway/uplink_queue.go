package gateway

import (
	"fathom.example/fathom/internal/gateway/uplink"
	"fathom.example/fathom/internal/network/underlay"
)

// uplinkQueue is the receiveQueue of a worker's packets from the outside.
type uplinkQueue struct {
	*uplink.Queue
	// device is set in the one queue that reports the device's drops.
	device *uplink.Device
}

// ReadFillRatio is 0, because a flood from the outside must not start the throttle of the hosts' packets.
func (q *uplinkQueue) ReadFillRatio() (float64, error) { return 0, nil }

func (q *uplinkQueue) ReadStatistics() (statistics underlay.Statistics, err error) {
	statistics.SendErrorCount = q.WriteErrorCount.Load()
	if q.device != nil {
		var count uint64
		count, err = q.device.ReadOverflowCount()
		statistics.OverflowCount = uint32(count)
	}
	return statistics, err
}

// addUplink gives each worker one queue of device. It must precede Run.
func (d *Datapath) addUplink(device *uplink.Device) error {
	for index, w := range d.workers {
		queue := &uplinkQueue{Queue: device.Queues[index]}
		if index == 0 {
			queue.device = device
		}
		w.forwarder.SetUplink(queue)
		if err := w.addQueue(queue); err != nil {
			return err
		}
	}
	return nil
}

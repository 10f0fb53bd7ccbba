package apicall

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

// FormatName returns name, or "#" and the ID for a resource that no longer exists. ID 0 gives "".
func FormatName(name string, id uint64) string {
	if name == "" && id != 0 {
		return "#" + strconv.FormatUint(id, 10)
	}
	return name
}

// DurationBuckets are those of the histograms of calls and writes, in seconds.
var DurationBuckets = prometheus.ExponentialBuckets(0.00025, 2, 16)

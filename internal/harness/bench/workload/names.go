package workload

import "time"

// NameQueries makes VMs resolve the ports that are being created or deleted.
type NameQueries struct {
	// Share is the fraction of those changes for which another port of the tenant sends queries.
	Share            float64 `yaml:"share"`
	QueriesPerSecond float64 `yaml:"queries_per_second"`
	// Duration is the length of each series of queries, of which a quarter precedes the change.
	Duration time.Duration `yaml:"duration"`
}

func (v *validator) checkNameQueries(queries NameQueries) {
	checkRange(v, "name_queries.share", queries.Share, 0, 1)
	if queries.Share > 0 {
		checkRange(v, "name_queries.queries_per_second", queries.QueriesPerSecond, 0.1, 1000)
		checkRange(v, "name_queries.duration", queries.Duration, 10*time.Millisecond, time.Minute)
	}
}

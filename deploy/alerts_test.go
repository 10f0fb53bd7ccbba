package deploy

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// After a restart of most replicas a term continues from the Unix time, so its increase is no count of elections.
func TestAlertsDoNotCountTerms(t *testing.T) {
	content, err := os.ReadFile("prometheus/alerts.yaml")
	require.NoError(t, err)
	require.NotRegexp(t, `(delta|increase|rate)\(fathom_raft_term`, string(content))
}

func TestOneDeadProcessOfEveryJobFiresAnAlert(t *testing.T) {
	alerts, err := os.ReadFile("prometheus/alerts.yaml")
	require.NoError(t, err)
	configuration, err := os.ReadFile("prometheus/prometheus.yaml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`expr: up\{job=~?"([^"]+)"\} == 0\n`).FindAllSubmatch(alerts, -1)
	jobs := regexp.MustCompile(`job_name: (\S+)`).FindAllSubmatch(configuration, -1)
	require.Len(t, jobs, 4)
	for _, job := range jobs {
		selectsJob := func(selector [][]byte) bool {
			return regexp.MustCompile("^(" + string(selector[1]) + ")$").Match(job[1])
		}
		require.True(t, slices.ContainsFunc(selectors, selectsJob), "no alert selects the job %s", job[1])
	}
}

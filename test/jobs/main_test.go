package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoresAreDividedByWeight(t *testing.T) {
	jobs := []job{{weight: 1}, {weight: 2}}
	require.True(t, assignCores(jobs, strings.Fields("0 1 4 5 6 7 9")))
	require.Equal(t, strings.Fields("0 1"), jobs[0].cores)
	require.Equal(t, strings.Fields("4 5 6 7 9"), jobs[1].cores)
}

func TestJobsShareTheCoresOfASmallMachine(t *testing.T) {
	jobs, cores := []job{{weight: 1}, {weight: 2}}, strings.Fields("0 1 2 3 4")
	require.False(t, assignCores(jobs, cores))
	require.Equal(t, cores, jobs[0].cores)
	require.Equal(t, cores, jobs[1].cores)
}

func TestFailedTargetFailsTheRunAfterAllHaveRun(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("Makefile", []byte("failing:\n\t@false\npassing:\n\t@touch passed\n"), 0o644))
	require.EqualError(t, runJobs([]string{"failing:1", "passing:1"}), "target failing failed: exit status 2")
	require.FileExists(t, "passed")
	require.NoError(t, runJobs([]string{"passing:1"}))
	require.ErrorContains(t, runJobs([]string{"passing"}), `argument "passing"`)
}

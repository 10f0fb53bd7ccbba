package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Each check of a host behind a long queue ends with a fault, which its late answer then clears.
func TestLateAnswersDoNotExemptUnderlayChecksFromTheirBudget(t *testing.T) {
	const duration = 10 * underlayRoundInterval
	c := newTickedCluster(t, largeHostCount)
	for _, host := range c.hosts {
		host.underlay.fault = sessioncodec.UnderlayNoGateway
	}
	countChecks := func() (checkCount int) {
		for range duration / TimerInterval {
			checkCount += c.runChecks(TimerInterval)
			for _, host := range c.hosts {
				if host.session.underlayFault != "" {
					host.sendReport(&sessionv1.Report{UnderlayFault: new("")})
				}
			}
		}
		return checkCount
	}
	countChecks() // This uses up the bursts.
	checkCount := countChecks()
	const budget = int(duration/suspectCheckPeriod + duration/underlayRoundInterval*minRoutineCheckCount)
	require.LessOrEqual(t, checkCount, 2*budget)
}

func TestSuddenDelayOfAGroupCausesFewMessagesOnItsConnections(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		c := newTickedCluster(t, tickedHostCount)
		for _, host := range c.hosts {
			host.lateReceipts = &receiptQueue{delay: delay}
			host.isSilent, host.updates = true, nil
		}
		c.runWithLateReceipts(delay + time.Second)
		var updatedCount int
		for _, host := range c.hosts {
			if len(host.updates) > 0 {
				updatedCount++
			}
		}
		require.LessOrEqual(t, updatedCount, 4*len(c.loop.groups.all), "delay %v", delay)
		result := c.writeUnrelatedChange()
		c.runWithLateReceipts(delay + time.Second)
		for _, host := range c.hosts {
			if len(host.updates) == 0 {
				require.GreaterOrEqual(t, host.getReportedVersion(result.TenantID), result.Version, "delay %v", delay)
			}
		}
	}
}

func TestGroupThatLosesAllTicksGetsItsVersionsAfterOneInterval(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	for _, host := range c.hosts {
		host.losesTicks = true
	}
	result := c.writeUnrelatedChange()
	c.advanceTime(2 * c.loop.groups.interval)
	for _, host := range c.hosts {
		require.GreaterOrEqual(t, host.getReportedVersion(result.TenantID), result.Version)
	}
}

func TestHintsAreNotRepeatedUntilTheirLinkAnswersPromptly(t *testing.T) {
	const portCount = 20
	c := newTestCluster(t, 2)
	host := c.hosts[0]
	host.subscribeToHints("primary")
	createPort := func(index int) {
		c.createPort(fmt.Sprint("port-", index), 0, fmt.Sprint("10.0.0.", 10+index))
		c.advanceTime(5 * time.Second)
	}
	host.losesReceipts = true
	for index := range portCount {
		createPort(index)
	}
	require.Len(t, host.hints, portCount+maxUnansweredRetryCount)

	host.losesReceipts = false
	createPort(portCount)
	host.losesReceipts, host.hints = true, nil
	createPort(portCount + 1)
	require.Len(t, host.hints, maxHintAttemptCount)
}

func TestSlowLinkGetsRarerChecksOfItsConnections(t *testing.T) {
	c := newTickedCluster(t, tickedHostCount)
	for _, host := range c.hosts {
		host.lateReceipts = &receiptQueue{delay: 300 * time.Millisecond}
		host.updates = nil
	}
	c.runWithLateReceipts(connectionCheckInterval)
	for _, host := range c.hosts {
		require.Empty(t, host.updates)
	}
	c.runWithLateReceipts((slowCheckDivisor - 1) * connectionCheckInterval)
	for _, host := range c.hosts {
		require.NotEmpty(t, host.updates)
	}
}

func TestHostThatAnswersSecondsAfterItsNeighborsKeepsItsTicks(t *testing.T) {
	const delay = 6 * time.Second
	c := newTickedCluster(t, tickedHostCount)
	late := c.hosts[5]
	late.lateReceipts = &receiptQueue{delay: delay}
	c.runWithLateReceipts(delay + time.Second)
	late.updates = nil
	c.runWithLateReceipts(2 * delay)
	require.Empty(t, late.updates)
}

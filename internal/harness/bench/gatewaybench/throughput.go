package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// throughputSamples has an element per run in each field.
type throughputSamples struct {
	// rates and cpuRates are thousands of packets per second of wall time and of CPU time.
	rates, cpuRates, userNanoseconds, kernelNanoseconds samples
}

func (s *session) reportThroughput(ctx context.Context) error {
	printHeader(s.Output, "Case", "Forwarder", "kpackets/s", "kpackets per CPU second", "% of bare", "User ns", "Kernel ns")
	for _, traffic := range s.cases {
		flows := s.fleet.createFlows(traffic)
		results := make([]throughputSamples, len(s.forwarders))
		for range s.RunCount {
			for index, forwarder := range s.forwarders {
				caseLoad := &load{forwarderProcess: forwarder, traffic: traffic, flows: flows}
				if err := s.measureThroughput(ctx, caseLoad, &results[index]); err != nil {
					return fmt.Errorf("%s in case %s: %w", forwarder.name, traffic.Name, err)
				}
			}
		}
		for index, result := range results {
			percentages := slices.Clone(result.cpuRates)
			for run := range percentages {
				percentages[run] *= 100 / results[0].cpuRates[run]
			}
			printRow(s.Output, traffic.Name, s.forwarders[index].name, result.rates.String(), result.cpuRates.String(),
				percentages.String(), fmt.Sprintf("%.0f", result.userNanoseconds.getMedian()),
				fmt.Sprintf("%.0f", result.kernelNanoseconds.getMedian()))
		}
	}
	return nil
}

// measureThroughput runs traffic and adds one sample to result. On a veth pair, kernel time includes
// the receive thread's.
func (s *session) measureThroughput(ctx context.Context, traffic *load, result *throughputSamples) (err error) {
	processIDs := []int{traffic.process.Pid}
	if traffic.isVeth() {
		threadID, err := traffic.findReceiveThread()
		if err != nil {
			return err
		}
		processIDs = append(processIDs, threadID)
	}
	if traffic.isOVS {
		if err := traffic.process.Signal(syscall.SIGCONT); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, traffic.process.Signal(syscall.SIGSTOP)) }()
	}
	return traffic.run(ctx, func() error {
		warmUpError := notify.Sleep(ctx, warmUpDuration)
		before, beforeError := sumCPUTime(processIDs)
		start := time.Now()
		startCount := traffic.receivedCount.Load()
		sleepError := notify.Sleep(ctx, s.Duration)
		after, afterError := sumCPUTime(processIDs)
		seconds := time.Since(start).Seconds()
		count := float64(traffic.receivedCount.Load() - startCount)

		userSeconds := after.userSeconds - before.userSeconds
		kernelSeconds := after.kernelSeconds - before.kernelSeconds
		result.rates = append(result.rates, count/seconds/1e3)
		result.cpuRates = append(result.cpuRates, count/(userSeconds+kernelSeconds)/1e3)
		result.userNanoseconds = append(result.userNanoseconds, userSeconds*1e9/count)
		result.kernelNanoseconds = append(result.kernelNanoseconds, kernelSeconds*1e9/count)
		return errors.Join(warmUpError, beforeError, sleepError, afterError)
	})
}

func sumCPUTime(processIDs []int) (sum usage, err error) {
	for _, processID := range processIDs {
		used, readError := readUsage(processID)
		sum.userSeconds += used.userSeconds
		sum.kernelSeconds += used.kernelSeconds
		err = errors.Join(err, readError)
	}
	return sum, err
}

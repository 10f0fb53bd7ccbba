package core

import (
	"slices"
	"time"
)

// pathScanInterval limits how often the watched direct paths are scanned.
const pathScanInterval = 5 * time.Millisecond

// pathWatcher schedules the probes and timeouts of the direct paths in use.
type pathWatcher struct {
	deadline Time
	// paths holds the rules that have isWatched set.
	paths []watchedPath
}

type watchedPath struct {
	port *port
	rule *directRule
}

// getDeadline returns the time of the path's next probe or timeout, or 0.
func (d *directPath) getDeadline() Time { return getEarlier(d.liveness.deadline, d.relay.nextProbeAt) }

// watchPath accounts for a change of the deadline of rule.
func (w *pathWatcher) watchPath(p *port, rule *directRule) {
	deadline := rule.getDeadline()
	if deadline != 0 && !rule.isWatched {
		rule.isWatched = true
		w.paths = append(w.paths, watchedPath{p, rule})
	}
	if !rule.isWatched || len(w.paths) > 1 {
		w.deadline = getEarlier(w.deadline, deadline)
		return
	}
	// The only path postpones the timer, so a host with one steady flow is never woken.
	w.deadline = deadline
	if deadline == 0 {
		rule.isWatched = false
		w.paths = slices.Delete(w.paths, 0, 1)
	}
}

func (ps *pathSelector) handlePathDeadlines(now Time, output Output) {
	w := &ps.paths
	w.paths = slices.DeleteFunc(w.paths, func(path watchedPath) bool {
		rule := path.rule
		if deadline := rule.getDeadline(); deadline != 0 && deadline <= now {
			rule.liveness.handleDeadline(now, func(request probe) { ps.probePath(now, path.port, rule, request, output) })
			ps.reviewSilence(now, path.port, rule, output)
		}
		deadline := rule.getDeadline()
		rule.isWatched = deadline != 0
		if rule.isWatched {
			w.deadline = getEarlier(w.deadline, max(deadline, now+pathScanInterval))
		}
		return !rule.isWatched
	})
}

package diagnostics

import (
	"fmt"
	"strings"

	"fathom.example/fathom/internal/controller/raftnode"
)

// addShardFailureProblems names the contained internal errors of controllers. Equal ones share a problem.
func addShardFailureProblems(status raftnode.Status, addProblem func(string, ...any)) {
	var failures []raftnode.Failure
	controllers := map[raftnode.Failure][]string{}
	for _, member := range status.Members {
		for _, failure := range member.Failures {
			if controllers[failure] == nil {
				failures = append(failures, failure)
			}
			controllers[failure] = append(controllers[failure], member.Name)
		}
	}
	for _, failure := range failures {
		problem := fmt.Sprintf("shard %d has an internal error in stage %s at index %d", failure.ShardIndex, failure.Stage, failure.Index)
		if failure.Tenant != "" {
			problem += " for tenant " + failure.Tenant
		}
		if failure.IsStopped {
			problem += ", and has stopped"
		}
		addProblem("%s on %s; see the controllers' logs", problem, strings.Join(controllers[failure], ", "))
	}
}

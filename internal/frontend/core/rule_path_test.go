package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/session/sessioncodec"
)

func (f *offloadedFlow) getListedFlow() *queryv1.Flow {
	flows := f.listFlows(&queryv1.FlowsRequest{HostId: f.hosts[0].id}).Flows
	require.Len(f.t, flows, 1)
	return flows[0]
}

func TestListedPathFollowsTheHostsReports(t *testing.T) {
	f := newOffloadedFlow(t)
	require.Equal(t, sessionv1.RulePath_RULE_PATH_GATEWAY, f.getListedFlow().Path)
	for _, path := range []sessionv1.RulePath{sessionv1.RulePath_RULE_PATH_DIRECT, sessionv1.RulePath_RULE_PATH_GATEWAY} {
		f.hosts[0].sendReport(&sessionv1.Report{PathChanges: []*sessionv1.RulePathChange{{Key: f.key.Encode(), Path: path}}})
		require.Equal(t, path, f.getListedFlow().Path)
	}
}

func TestListedCoverageIsThatWhichTheHostHolds(t *testing.T) {
	f := newOffloadedFlow(t)
	require.Empty(t, f.getListedFlow().Coverage)
	unsentService := policy.Service{Protocol: 6, Port: 80}
	rule := f.hosts[0].session.findFlow(f.key).Value
	rule.use.listed = []policy.Service{serviceSSH}
	rule.sent = rule.narrow(rule.sent)
	rule.use.listed = append(rule.use.listed, unsentService)
	coverage := sessioncodec.DecodeServiceSet(f.getListedFlow().Coverage)
	require.True(t, coverage.Contains(serviceSSH))
	require.False(t, coverage.Contains(unsentService))
}

func TestPathIsUnknownWhileTheHostsReportsAreMissing(t *testing.T) {
	f := newOffloadedFlow(t)
	change := &sessionv1.RulePathChange{Key: f.key.Encode(), Path: sessionv1.RulePath_RULE_PATH_DIRECT}
	f.hosts[0].sendReport(&sessionv1.Report{PathChanges: []*sessionv1.RulePathChange{change}})
	flows := FlowList{Request: &queryv1.FlowsRequest{}, Now: f.now + 10*time.Second}
	flows.AddSession(f.hosts[0].session)
	require.Equal(t, sessionv1.RulePath_RULE_PATH_UNSPECIFIED, flows.Encode().Flows[0].Path)
	require.Equal(t, sessionv1.RulePath_RULE_PATH_DIRECT, f.getListedFlow().Path)
}

package machine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// modeledState is a state with the hosts, tokens and keys that it must refuse.
type modeledState struct {
	*testSystem
	isRevoked map[string]bool
}

// revocationModel runs random changes, restores and recoveries.
type revocationModel struct {
	modeledState
	random  *rand.Rand
	backups []modeledState
}

func TestRandomRestoresNeitherUndoNorInventARevocation(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &revocationModel{random: rand.New(rand.NewPCG(seed, 0))}
			m.modeledState = modeledState{newTestSystem(t, feature.Version2+feature.Version(seed%3)), map[string]bool{}}
			m.takeBackup()
			for step := 1; step <= 150; step++ {
				switch choice := m.random.IntN(10); choice {
				case 0:
					m.takeBackup()
				case 1, 2:
					m.prepareEpoch()
				default:
					m.startPendingEpoch()
					m.makeChange(step)
				}
				m.requireRevocations(step)
			}
		})
	}
}

func (m *revocationModel) takeBackup() {
	m.backups = append(m.backups, modeledState{m.startPendingEpoch().clone(), maps.Clone(m.isRevoked)})
}

// prepareEpoch leaves the epoch pending, so two calls in a row are a retry.
func (m *revocationModel) prepareEpoch() {
	backup := m.backups[m.random.IntN(len(m.backups))]
	initial := modeledState{backup.clone(), maps.Clone(backup.isRevoked)}
	sources := []modeledState{m.modeledState}
	switch m.random.IntN(6) {
	case 0: // Every disk is lost.
		sources = nil
	case 1: // The operator names an old directory too.
		sources = append(sources, m.backups[m.random.IntN(len(m.backups))])
	case 2: // The current state is recovered.
		initial, sources = m.modeledState, []modeledState{backup}
	}
	var histories []*History
	isRevoked := maps.Clone(initial.isRevoked)
	for _, source := range sources {
		histories = append(histories, source.History)
		maps.Copy(isRevoked, source.isRevoked)
	}
	if _, err := initial.CollectRevocations(histories...); errors.Is(err, ErrNoOperator) {
		for _, state := range append(sources, initial) {
			for _, valid := range state.listValidTokens() {
				require.True(m.t, !token.IsPermanentOperator(valid) || isRevoked[fmt.Sprint("token ", valid.Id)])
			}
		}
		return
	}
	initial.prepareRecovery(histories...)
	m.modeledState = modeledState{initial.testSystem, isRevoked}
}

func (s *testSystem) listValidTokens() []*fathomv1.Token {
	return slices.DeleteFunc(s.tokens.List(0, token.MaxCount), (*fathomv1.Token).GetRevoked)
}

func (m *revocationModel) makeChange(step int) {
	hosts := slices.Collect(m.registry.Replica().Hosts())
	tokens := m.listValidTokens()
	switch choice := m.random.IntN(9); {
	case choice < 2 || len(hosts) == 0:
		m.enrollHost(step)
	case choice == 2:
		host := hosts[m.random.IntN(len(hosts))]
		m.isRevoked[fmt.Sprint("host ", host.ID)] = true
		if m.random.IntN(2) == 0 {
			m.deleteHost(host.ID)
		} else {
			m.runCommand(`update_host {name: %q fence: true}`, host.Name)
		}
	case choice < 5:
		name := fmt.Sprint("token-", m.random.IntN(5))
		scopes := []string{``, ``, `tenant_id: 257`, `access: "scheduler"`, `access: "host" host_id: 256`}
		if !slices.ContainsFunc(tokens, func(valid *fathomv1.Token) bool { return valid.Name == name }) {
			m.runCommand(`create_token {name: %q %s}`, name, scopes[m.random.IntN(len(scopes))])
		}
	case choice == 5:
		index := m.random.IntN(len(tokens))
		revoked := tokens[index]
		if slices.ContainsFunc(slices.Delete(tokens, index, index+1), token.IsPermanentOperator) {
			m.isRevoked[fmt.Sprint("token ", revoked.Id)] = true
			m.runCommand(`revoke_token_name: %q`, revoked.Name)
		}
	default:
		if GetNextKeyStep(m.registry) == KeyStepRetire {
			m.isRevoked["key "+string(m.getKeySet().Keys[0].Secret)] = true
		}
		m.advanceKeys(1)
	}
}

func (m *revocationModel) requireRevocations(step int) {
	for host := range m.registry.Replica().Hosts() {
		require.Equal(m.t, m.isRevoked[fmt.Sprint("host ", host.ID)], host.Fenced, "step %d: %s", step, host.Name)
	}
	for _, listed := range m.tokens.List(0, token.MaxCount) {
		require.Equal(m.t, m.isRevoked[fmt.Sprint("token ", listed.Id)], listed.Revoked, "step %d: %s", step, listed.Name)
	}
	for _, key := range m.getKeySet().Keys {
		require.False(m.t, m.isRevoked["key "+string(key.Secret)], "step %d: key %d", step, key.Id)
	}
	require.NotNil(m.t, m.tokens.GetOldestPermanentOperator(), "step %d", step)
}

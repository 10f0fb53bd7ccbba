package raftnode

import "slices"

// CommandRewriter is optional for a state machine.
type CommandRewriter interface {
	// RewriteCommand returns what the leader appends to the log instead of command, or nil to append command.
	// It must neither modify command nor wait for I/O.
	RewriteCommand(command []byte) []byte
}

// rewriteEntry returns data, or a copy with the result of the state machine's RewriteCommand.
func (g *group) rewriteEntry(data entryData) entryData {
	rewriter, isRewriter := g.engine.node.config.StateMachines[g.index].(CommandRewriter)
	if isRewriter && data.getKind() == kindCommand {
		if command := rewriter.RewriteCommand(data.getPayload()); command != nil {
			return slices.Concat(data[:entryHeaderSize], command)
		}
	}
	return data
}

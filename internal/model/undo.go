package model

import (
	"slices"
	"sync"
)

// undoLogs is shared, so that not every shard retains the memory of its largest transaction.
var undoLogs = sync.Pool{New: func() any { return new(undoLog) }}

// undoLog lists how to revert each step of a transaction.
type undoLog struct {
	// steps has nil where the next element of records applies. A function for each port or rule would be an allocation
	// for each change in every replica.
	steps   []func()
	records []undoRecord
	// labelData is the memory of the records' labels.
	labelData []byte
}

// undoRecord holds the earlier state of a port or a rule, which may not have existed. One of the two IDs is set.
type undoRecord struct {
	portID uint64
	port   Port
	// label is nil if the mutation keeps the port's label.
	label  []byte
	ruleID uint64
	rule   Rule
}

func (l *undoLog) addStep(step func()) { l.steps = append(l.steps, step) }

func (l *undoLog) addPort(tenant *Tenant, id uint64, changesLabel bool) (existed bool) {
	ports := &tenant.shard.ports
	slot := ports.findByID(id)
	port := ports.get(slot)
	if existed = slot != 0 && port.TenantID() == tenant.id; !existed {
		port = Port{}
	}
	record := undoRecord{portID: id, port: port.Clone()}
	if existed && changesLabel && tenant.shard.HasPortLabels() {
		start := len(l.labelData)
		l.labelData = ports.labels.getPages().appendLabel(slices.Grow(l.labelData, maxLabelLength), slot)
		record.label = l.labelData[start:]
	}
	l.steps, l.records = append(l.steps, nil), append(l.records, record)
	return existed
}

func (l *undoLog) addRule(tenant *Tenant, id uint64) {
	rule, _ := tenant.Rule(id)
	l.steps, l.records = append(l.steps, nil), append(l.records, undoRecord{ruleID: id, rule: rule})
}

func (l *undoLog) revert(tenant *Tenant) {
	recordCount := len(l.records)
	for _, step := range slices.Backward(l.steps) {
		if step != nil {
			step()
			continue
		}
		recordCount--
		// Only the record of a failed mutation can fail, and then there is nothing to undo.
		_ = l.records[recordCount].restore(tenant)
	}
}

func (r *undoRecord) restore(tenant *Tenant) error {
	switch {
	case r.port.Exists():
		message := r.port.Encode()
		message.DnsLabel = r.label
		return tenant.putPort(message, nil)
	case r.rule.Exists():
		return tenant.putRule(r.rule, nil)
	case r.ruleID != 0:
		return tenant.deleteRule(r.ruleID, nil)
	default:
		return tenant.deletePort(r.portID, nil)
	}
}

// releaseUndoLog ends the transaction's use of its log.
func (t *Transaction) releaseUndoLog() {
	l := t.undo
	clear(l.steps)
	clear(l.records)
	*l = undoLog{l.steps[:0], l.records[:0], l.labelData[:0]}
	undoLogs.Put(l)
	t.undo = nil
}

package main

// Terraform plans the removed instance of a count or for_each before the resources that depend on it, so the plan of such a
// deletion cannot wait for its referrers. Those add themselves to a file in Terraform's data directory instead. If the apply
// lacks that file, the deletion fails as for any reference that remains, so errors are ignored.

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// lateReferrersKey names the private state that holds the PlanID of a deletion's lateReferrers.
const lateReferrersKey = "late_referrers"

// lateReferrers lists the referrers that were planned after a deletion, and whose plans remove their references.
type lateReferrers struct {
	// PlanID keeps a deletion from using the file of another plan, which may remove other references.
	PlanID    string
	Referrers []referrer

	deletedID uint64
	deleted   target
}

// pendingReferrer is a referrer that has no plan yet.
type pendingReferrer struct {
	referrer
	list *lateReferrers
}

func newLateReferrers(deletedID uint64, deleted target) *lateReferrers {
	return &lateReferrers{PlanID: rand.Text(), deletedID: deletedID, deleted: deleted}
}

func getLateReferrersPath(deletedID uint64) string {
	return filepath.Join(cmp.Or(os.Getenv("TF_DATA_DIR"), ".terraform"), "fathom", fmt.Sprintf("referrers-%d.json", deletedID))
}

// recordPlan stores the planned attributes of an existing resource, which are nil for its deletion.
func (t *referenceTracker) recordPlan(id uint64, planned attributes) {
	t.pendingMutex.Lock()
	defer t.pendingMutex.Unlock()
	t.plans.Store(id, planned)
	for _, pending := range t.pendingByID[id] {
		if list := pending.list; planned != nil && !list.deleted.isKeptBy(planned) {
			list.Referrers = append(list.Referrers, pending.referrer)
			content, _ := json.Marshal(list)
			path := getLateReferrersPath(list.deletedID)
			_ = os.MkdirAll(filepath.Dir(path), 0o755)
			_ = os.WriteFile(path, content, 0o644)
		}
	}
	delete(t.pendingByID, id)
}

// findPlanOrDefer returns the planned attributes of user. If it has no plan yet, that will add it to list.
func (t *referenceTracker) findPlanOrDefer(user referrer, list *lateReferrers) (planned attributes, isPlanned bool) {
	t.pendingMutex.Lock()
	defer t.pendingMutex.Unlock()
	if stored, isPlanned := t.plans.Load(user.ID); isPlanned {
		return stored.(attributes), true
	}
	if t.pendingByID == nil {
		t.pendingByID = map[uint64][]pendingReferrer{}
	}
	t.pendingByID[user.ID] = append(t.pendingByID[user.ID], pendingReferrer{user, list})
	return nil, false
}

func loadLateReferrers(deletedID uint64, planID string) []referrer {
	var list lateReferrers
	content, _ := os.ReadFile(getLateReferrersPath(deletedID))
	if json.Unmarshal(content, &list) != nil || list.PlanID != planID {
		return nil
	}
	return list.Referrers
}

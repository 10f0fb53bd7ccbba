package admission

// MinSharedWaitPortCount is the size from which the waits for a whole tenant share their work, so that their cost grows
// neither with the tenant nor with the number of frontends.
const MinSharedWaitPortCount = 10_000

package notify

// Wake sends on wakeUps, which has capacity 1, unless a wake-up is already pending. It never blocks.
func Wake(wakeUps chan<- struct{}) {
	select {
	case wakeUps <- struct{}{}:
	default:
	}
}

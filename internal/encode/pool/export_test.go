package pool

// Idle counts the idle processes that are kept for starts, and those that have made video.
func (e *Encoder) Idle() (wide, used int) {
	e.pool.mu.Lock()
	defer e.pool.mu.Unlock()
	for _, w := range e.pool.idle {
		if e.pool.isWide(w) {
			wide++
		}
		if w.decoder != "" {
			used++
		}
	}
	return wide, used
}

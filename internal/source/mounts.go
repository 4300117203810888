package source

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
)

// A call into a mount that hangs keeps its thread, and nothing can end it. These limits bound such
// threads, and keep one hung file from using up its mount's share, or one mount the others'.
const (
	callsAFile  = 4
	callsAMount = 128

	mountTableLife = 10 * time.Second
)

// mounts counts the calls that are in the kernel.
type mounts struct {
	mu            sync.Mutex
	points        []string
	listed        time.Time
	files, byRoot map[string]int
	freed         chan struct{} // closed and replaced whenever a call returns
}

func newMounts() *mounts {
	return &mounts{files: map[string]int{}, byRoot: map[string]int{}, freed: make(chan struct{})}
}

// onMount runs a call about a path on a thread of its own, and waits for it no longer than limit.
func onMount[T any](ctx context.Context, m *mounts, path string, limit time.Duration, call func() (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if leave := m.enter(ctx, path); leave != nil {
		var (
			result T
			err    error
		)
		done := make(chan struct{})
		go func() {
			defer close(done)
			defer leave()
			result, err = contain.Get(call)
		}()
		select {
		case <-done:
			return result, err
		case <-ctx.Done():
		}
	}
	return none, brief("its filesystem does not answer")
}

// enter waits for room for one more call, and gives nil if ctx ends first.
func (m *mounts) enter(ctx context.Context, path string) (leave func()) {
	m.mu.Lock()
	root := m.rootOf(path)
	for m.files[path] >= callsAFile || m.byRoot[root] >= callsAMount {
		freed := m.freed
		m.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return nil
		}
		m.mu.Lock()
	}
	defer m.mu.Unlock()
	m.files[path]++
	m.byRoot[root]++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.byRoot[root]--
		m.files[path]--
		if m.files[path] == 0 {
			delete(m.files, path)
		}
		close(m.freed)
		m.freed = make(chan struct{})
	}
}

// rootOf goes by the path's spelling, since following its links could hang.
func (m *mounts) rootOf(path string) (root string) {
	if time.Since(m.listed) > mountTableLife {
		m.points, m.listed = mountPoints(), time.Now()
	}
	for _, point := range m.points {
		contains := path == point || strings.HasPrefix(path, point+"/")
		if contains && len(point) > len(root) {
			root = point
		}
	}
	return root
}

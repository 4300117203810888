package clusterfile

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// FindNode gives the URL of a member that is ready. If none is before ctx ends, it gives that of
// one that answers, or "". One that runs with another secret is its last choice.
func (f *File) FindNode(ctx context.Context) (server string, ready bool) {
	server, ready = findAmong(ctx, f.Members)
	for left, found, serves := slices.Clone(f.Members), server, ready; found != ""; found, serves = findAmong(ctx, left) {
		conn, err := (&destination{file: f, server: found}).dial(ctx)
		if err == nil {
			_ = conn.Close()
		}
		if !errors.Is(err, ErrOtherSecret) {
			return found, serves
		}
		left = slices.DeleteFunc(left, func(m member.Member) bool { return m.URL == found })
	}
	return server, ready
}

func findAmong(ctx context.Context, members []member.Member) (server string, ready bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		probes sync.WaitGroup
		mu     sync.Mutex
	)
	for _, m := range members {
		probes.Go(func() {
			err := api.New(m.URL, "").Ready(ctx)
			mu.Lock()
			defer mu.Unlock()
			if !ready && (err == nil || api.HasStatus(err, http.StatusServiceUnavailable)) {
				server, ready = m.URL, err == nil
			}
			if ready {
				cancel()
			}
		})
	}
	probes.Wait()
	return server, ready
}

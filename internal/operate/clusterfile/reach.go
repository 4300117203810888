package clusterfile

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// FindNode gives the URL of a member that is ready. If none is before ctx ends, it gives that of
// one that answers, or "". One that runs with another secret is its last choice.
func (f *File) FindNode(ctx context.Context) (server string, ready bool) {
	server, ready = findAmong(ctx, f.Members)
	for left, found, serves := slices.Clone(f.Members), server, ready; found != ""; found, serves = findAmong(ctx, left) {
		conn, err := (&destination{file: f, server: found, forwarded: new(atomic.Pointer[member.Member])}).dial(ctx)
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
	return api.FindReady(ctx, URLs(members))
}

// URLs lists where members serve viewers and operators.
func URLs(members []member.Member) (urls []string) {
	for _, m := range members {
		urls = append(urls, m.URL)
	}
	return urls
}

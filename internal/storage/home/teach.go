package home

import (
	"net/http"
	"strconv"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A balancer names the file that it has hashed, and a node that is not the file's home answers with the
// number of the node that is. deploy/haproxy.cfg remembers that for the file's part of the ring.
const (
	fileHeader = "X-Wick-File"
	homeHeader = "X-Wick-Home"
	// nodesHeader says how many nodes the balancer uses, which tells whether it keeps to one zone.
	nodesHeader = "X-Wick-Nodes"
)

// Teach corrects a balancer that asks, and passes every request on. homeOf gets zero nodes if the balancer does not say.
func Teach(self member.ID, homeOf func(file string, nodes int) member.ID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if file := r.Header.Get(fileHeader); file != "" {
			nodes, _ := strconv.Atoi(r.Header.Get(nodesHeader))
			home := homeOf(file, nodes)
			if home != self && home != member.None {
				w.Header().Set(homeHeader, strconv.FormatUint(uint64(home), 10))
			}
		}
		next.ServeHTTP(w, r)
	})
}

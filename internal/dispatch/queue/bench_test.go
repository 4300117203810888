package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// BenchmarkBurst is the coordinator's own time to admit, lease and record 4,000 starts that come at once to 200 nodes.
func BenchmarkBurst(b *testing.B) {
	const nodes, viewers = 200, 4000
	for b.Loop() {
		r := newRig(b, nodes, 10)
		r.pass(time.Second)
		each := func(demand func(viewer int, id media.TitleID) wire.Demand) {
			for v := range viewers {
				d := demand(v, media.TitleID(fmt.Sprint("t", v)))
				r.demand(member.ID(1+v%nodes), &d)
				if v%20 == 0 {
					r.step()
				}
			}
		}
		each(func(v int, id media.TitleID) wire.Demand {
			return wire.Demand{Arrivals: []wire.Arrival{{Title: id, Number: uint64(v + 1), Unsaved: wire.Unsaved{1, 1, 1, 1}}}}
		})
		r.pass(100 * time.Millisecond)
		each(func(_ int, id media.TitleID) wire.Demand {
			return wire.Demand{Asks: []wire.Ask{need(media.Key{Title: id})}}
		})
		for done := 0; r.counts.Saved < viewers; r.pass(100 * time.Millisecond) {
			for granted := len(r.grants); done < granted; done++ {
				r.claim(r.grants[done].To, r.grants[done].Message.Key, "bytes")
			}
		}
	}
}

package peertest

import (
	"context"
	"net"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// distance is the time that bytes take between nodes, and a link that passes none for a while.
type distance struct {
	roundTrip   time.Duration
	silent      [2]member.ID
	silentUntil time.Time
}

// SpreadOut gives every later connection a round trip.
func (c *Cluster) SpreadOut(roundTrip time.Duration) {
	c.SlowDials(roundTrip)
	c.distance.Store(&distance{roundTrip: roundTrip})
}

// Silence holds back the bytes between two nodes for a while, as a link that drops packets does. It needs SpreadOut.
func (c *Cluster) Silence(a, b member.ID, lasts time.Duration) {
	c.distance.Store(&distance{c.distance.Load().roundTrip, [2]member.ID{min(a, b), max(a, b)}, time.Now().Add(lasts)})
}

// delayed gives the near end of a connection that is as slow as its link.
func (c *Cluster) delayed(conn net.Conn, from, to member.ID) net.Conn {
	if c.distance.Load() == nil {
		return conn
	}
	arrival := func() time.Time {
		d, leaves := c.distance.Load(), time.Now()
		if d.silent == [2]member.ID{min(from, to), max(from, to)} && leaves.Before(d.silentUntil) {
			leaves = d.silentUntil
		}
		return leaves.Add(d.roundTrip / 2)
	}
	near, inside := net.Pipe()
	go carry(c.t.Context(), conn, inside, arrival)
	go carry(c.t.Context(), inside, conn, arrival)
	return near
}

// carry passes each read on at its time of arrival, until either end closes.
func carry(ctx context.Context, to, from net.Conn, arrival func() time.Time) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 1024)
	go func() {
		defer close(inFlight)
		for {
			data := make([]byte, 4096)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			inFlight <- packet{data[:n], arrival()}
		}
	}()
	defer to.Close()
	for p := range inFlight {
		sleep.For(ctx, time.Until(p.due))
		_, _ = to.Write(p.data) // if that end has closed, the other direction closes this one
	}
}

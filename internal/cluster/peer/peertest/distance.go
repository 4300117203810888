package peertest

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// distance is the time that bytes take between nodes, and a link that passes none for a while.
type distance struct {
	roundTrip   time.Duration
	isSilent    func(from, to member.ID) bool
	silentUntil time.Time
}

// SpreadOut gives every later connection a round trip.
func (c *Cluster) SpreadOut(roundTrip time.Duration) {
	c.SlowDials(roundTrip)
	c.distance.Store(&distance{roundTrip: roundTrip})
}

// Silence holds back the bytes between two nodes for a while, as a link that drops packets does. It needs SpreadOut.
func (c *Cluster) Silence(a, b member.ID, lasts time.Duration) {
	c.silence(lasts, func(from, to member.ID) bool { return min(from, to) == min(a, b) && max(from, to) == max(a, b) })
}

// SilenceNodes does the same to every link of some nodes.
func (c *Cluster) SilenceNodes(lasts time.Duration, ids ...member.ID) {
	c.silence(lasts, func(from, to member.ID) bool { return slices.Contains(ids, from) || slices.Contains(ids, to) })
}

func (c *Cluster) silence(lasts time.Duration, isSilent func(from, to member.ID) bool) {
	c.distance.Store(&distance{c.distance.Load().roundTrip, isSilent, time.Now().Add(lasts)})
}

// delayed gives the near end of a connection that is as slow as its link.
func (c *Cluster) delayed(conn net.Conn, from, to member.ID) net.Conn {
	if c.distance.Load() == nil {
		return conn
	}
	arrival := func() time.Time {
		d, leaves := c.distance.Load(), time.Now()
		if leaves.Before(d.silentUntil) && d.isSilent(from, to) {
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

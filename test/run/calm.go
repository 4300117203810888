//go:build linux

package main

import (
	"slices"
	"time"
)

// A shared host withholds CPU time in spells of a minute or more. So a job that starts after a calm spell will most
// likely meet none.
const (
	calmSeconds  = 30
	burstSeconds = 5
	// In a calm spell, no burst of seconds has more than this share of the wanted CPU time stolen. The limit rises to the
	// second as patience runs out, so that a host which is never quite calm still has its worst spells waited out.
	leastTheft, mostTheft = 0.1, 0.3
)

// calm decides whether the host is calm enough for a job.
type calm struct {
	stolen           []float64 // in each of the last seconds
	patience, waited map[timing]time.Duration
}

// newCalm keeps a third of the patience for the tight jobs, which start last.
func newCalm(patience time.Duration) *calm {
	return &calm{
		patience: map[timing]time.Duration{timed: patience * 2 / 3, tight: patience / 3},
		waited:   map[timing]time.Duration{},
	}
}

func (c *calm) add(stolen float64) {
	c.stolen = append(c.stolen, stolen)
	c.stolen = c.stolen[max(0, len(c.stolen)-calmSeconds):]
}

func (c *calm) holdsBack(kind timing) bool {
	if c.waited[kind] >= c.patience[kind] {
		return false
	}
	limit := leastTheft + (mostTheft-leastTheft)*float64(c.waited[kind])/float64(c.patience[kind])
	return len(c.stolen) < calmSeconds || c.worstBurst() > limit
}

func (c *calm) worstBurst() float64 {
	means := make([]float64, len(c.stolen)-burstSeconds+1)
	for first := range means {
		for _, stolen := range c.stolen[first : first+burstSeconds] {
			means[first] += stolen / burstSeconds
		}
	}
	return slices.Max(means)
}

func (c *calm) waitedInAll() time.Duration { return c.waited[timed] + c.waited[tight] }

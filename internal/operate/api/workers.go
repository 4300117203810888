package api

import (
	"context"
)

// Fleet sums up the workers, of which there may be thousands.
type Fleet struct {
	Slots int     `json:"slots"` // of the workers that are in service
	Busy  ByClass `json:"busy"`  // their slots in use
	// SlotsWanted is what members and workers together would need to give every viewer the whole ladder.
	SlotsWanted  int      `json:"slots_wanted"`
	OutOfService int      `json:"out_of_service"`
	Examples     []Worker `json:"examples,omitempty"` // up to 64 of those that are out of service
	// Carries is left out while no title plays, and for a few seconds after an election.
	Carries *Audience `json:"carries,omitempty"`
}

// Audience estimates how many viewers all slots could carry at once, with what is saved now. Each figure is at most MostViewers.
type Audience struct {
	WholeLadder int `json:"whole_ladder"`
	NoneRefused int `json:"none_refused"`
}

// MostViewers says that slots are no limit.
const MostViewers = 10_000_000

// Worker is a process of "wick work".
type Worker struct {
	ID    string  `json:"id"`
	Host  string  `json:"host"`
	Slots int     `json:"slots"`
	Busy  ByClass `json:"busy"`
	Cost  float64 `json:"cost"`            // time that its encodes take, over their list price
	Fault string  `json:"fault,omitempty"` // why it gets no work
}

// Workers lists every worker that is up, in order of host.
type Workers struct {
	Workers []Worker `json:"workers"`
}

// Workers asks for the list of workers.
func (c *Client) Workers(ctx context.Context) ([]Worker, error) {
	reply, err := ListWorkers.call(ctx, c, None{})
	return reply.Workers, err
}

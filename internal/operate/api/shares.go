package api

// Share is a part of the titles and of the workers, for which one member runs the queue.
type Share struct {
	Number int    `json:"number"`
	Deputy string `json:"deputy"`
	// Titles is its part of the catalogue, from 0 to 1.
	Titles      float64 `json:"titles"`
	Workers     int     `json:"workers"`
	Slots       int     `json:"slots"`
	SlotsWanted int     `json:"slots_wanted"`
	Leases      int     `json:"leases"`
	// Busy is the part of the last few seconds that its queue has spent working.
	Busy float64 `json:"busy"`
}

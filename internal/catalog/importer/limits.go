package importer

import (
	"fmt"
	"runtime/debug"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
)

const (
	// MaxHeld is the rows that a node's imports may hold in memory: one catalogue of the largest size, and small ones beside it.
	MaxHeld = 600_000
	// MaxTitles is the most titles that imports give a cluster. Every node may become the coordinator, which keeps them all in memory.
	MaxTitles = 1_000_000
	// rowBytes of a catalogue's text count as one row.
	rowBytes = 64
	// manyRows take about 100 MiB until their import ends.
	manyRows = 100_000
	// frugalGCPercent is how far the heap may grow between two collections while imports hold manyRows.
	frugalGCPercent = 20
)

// Hold takes the import's share of the node's memory, in place of what it held before, or refuses at once.
func (r *Import) Hold(rows, bytes int) error {
	rows = max(min(rows, catalog.MaxTitles), bytes/rowBytes)
	r.mu.Lock()
	defer r.mu.Unlock()
	if others := r.held - r.holds; others+rows > MaxHeld {
		return refusal(Busy,
			fmt.Errorf("this node's other imports hold %d rows, and its limit is %d at once: repeat this one when they have ended", others, MaxHeld))
	}
	r.held, r.holds = r.held-r.holds+rows, rows
	r.paceCollector()
	return nil
}

// paceCollector has Go collect garbage sooner while imports hold many rows. By default the heap
// doubles between collections, so the rows would cost the node twice their size.
func (im *Importer) paceCollector() {
	holdsMany := im.held >= manyRows
	if holdsMany == im.isFrugal {
		return
	}
	im.isFrugal = holdsMany
	if holdsMany {
		im.usualGCPercent = debug.SetGCPercent(frugalGCPercent)
	} else {
		debug.SetGCPercent(im.usualGCPercent)
	}
}

// End gives the import's share back.
func (r *Import) End() {
	r.Request = Request{}
	_ = r.Hold(0, 0) // nothing always fits
}

func (r *Import) checkSize(c *change) error {
	if titles := r.Ledger.TitleCount(); c.Added > 0 && titles+c.Added > MaxTitles {
		return refusal(Conflict, fmt.Errorf("the cluster has %d titles and can't take %d more, since its limit is %d", titles, c.Added, MaxTitles))
	}
	return nil
}

// growth has the ledger check the size again, since another node may be adding titles too.
func (c *change) growth() *ledger.Growth {
	if c.Added == 0 {
		return nil
	}
	return &ledger.Growth{Adds: uint64(c.Added), Limit: MaxTitles}
}

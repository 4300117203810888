package demand

import (
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/media"
)

// A new viewer of an unsaved title leaves a trace in every ledger, whichever node served it: the segments behind it were
// saved after its ticket was issued. A resume lands behind such a segment only if another viewer has just passed there.

// recentSaves has the times at which this node learned of its last records. They fade only as others follow, so they
// outlast an outage.
type recentSaves struct {
	mu   sync.Mutex
	at   fading.Map[media.Key, time.Time]
	last time.Time
}

// NoteSaved takes the segments that this node's ledger has just recorded.
func (c *Client) NoteSaved(keys []media.Key) {
	if len(keys) == 0 {
		return
	}
	s := &c.saves
	s.mu.Lock()
	defer s.mu.Unlock()
	s.at.Memory, s.last = freshTicket, time.Now()
	for _, key := range keys {
		s.at.Put(s.last, inAnyRung(key), s.last)
	}
}

// aroundCold is Around for a request whose segment is unsaved.
func (c *Client) aroundCold(r Request) Surroundings {
	around := Around(c.Ledger, r, true)
	if back := around.nearestSaved(); back > 0 && r.Viewer != 0 {
		s := &c.saves
		s.mu.Lock()
		defer s.mu.Unlock()
		at, _ := s.at.Get(s.last, inAnyRung(r.Key.At(r.Key.Index-uint32(back))))
		around.SavedSinceAdmission = at.After(r.Admitted)
	}
	return around
}

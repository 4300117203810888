package copies

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// receiptLife is how many log entries a receipt is good for. It is generous because this
// node's replica may lag; a sweep voids receipts rather than outwait them.
const receiptLife = 1 << 20

var (
	errStarting = errors.New("still starting")
	errLeaving  = errors.New("the node is being removed")
)

// holding is Custody with the locks that real disks need.
type holding struct {
	// A copy's lock is shared from its write to its receipt, and exclusive to delete it.
	locks [256]sync.RWMutex

	mu      sync.Mutex
	custody Custody
}

// Ready reports whether the ledger knows this boot. Until then, receipts of an earlier boot
// may yet be recorded, and this one's can't be.
func (s *Service) Ready() bool { return s.cfg.Ledger.Boot(s.cfg.Self) == s.cfg.Boot }

// Hold syncs a copy to this node's disk at background priority, in place of any damaged one, and gives a receipt
// for it.
func (s *Service) Hold(ctx context.Context, c disk.Copy, body []byte) (ledger.Receipt, error) {
	return s.hold(ctx, c, body, media.Restore)
}

func (s *Service) hold(ctx context.Context, c disk.Copy, body []byte, p media.Priority) (receipt ledger.Receipt, err error) {
	if !s.Ready() {
		return receipt, errStarting
	}
	if s.cfg.Store.Stalled() { // then the wait for a turn has no end
		return receipt, disk.ErrStalled
	}
	if !s.hasRoom(p) {
		if _, err := s.cfg.Store.Size(c); err != nil { // to write a copy again takes no room
			return receipt, errTight
		}
	}
	err = s.traffic.Write(ctx, p, len(body), func() error {
		receipt, err = s.writeWithReceipt(c, body)
		return err
	})
	if err == nil && !p.Background() {
		s.growth.add(len(body))
	}
	mayNeedRepair := !p.Background() || c.Key.Rendition.IsPrepared()
	if err == nil && mayNeedRepair {
		select {
		case s.fresh <- c:
		default:
		}
	}
	return receipt, err
}

// MaxFresh is how many copies wait in Fresh. Surveys find the rest.
const MaxFresh = 4096

// Fresh gives the copies that this node has stored for viewers, whose saves may have settled for one host, and those of
// prepared segments, which may need more holders than a save gives them.
func (s *Service) Fresh() <-chan disk.Copy { return s.fresh }

func (s *Service) writeWithReceipt(c disk.Copy, body []byte) (ledger.Receipt, error) {
	h := &s.holding
	h.locks[c.Digest[0]].RLock()
	defer h.locks[c.Digest[0]].RUnlock()
	if s.cfg.Ledger.Deleted(c.Key.Title) { // asked under the lock, for which AwaitWrites waits
		return ledger.Receipt{}, transfer.ErrDeleted
	}
	if _, leaving := s.cfg.Ledger.Setting(ledger.RemovedPrefix + s.cfg.Self.String()); leaving { // no deletion would reach the copy
		return ledger.Receipt{}, errLeaving
	}
	if err := s.Provenance.Note(c.Key.Title); err != nil {
		return ledger.Receipt{}, err
	}
	if err := s.cfg.Store.Put(c, body); err != nil {
		return ledger.Receipt{}, err
	}
	s.metrics.storedBytes.Add(float64(len(body)))
	s.damage.forget(c)
	s.cfg.Archive.Used(c)
	if exists, _ := s.cfg.Archive.State(); exists && !s.isUploadedByOthers(c.Key) {
		s.cfg.Archive.Arrived(c)
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	return h.custody.IssueReceipt(c, s.cfg.Ledger.Applied()+receiptLife), nil
}

// isUploadedByOthers reports whether a segment is in the archive, or has a live holder that can put it there.
func (s *Service) isUploadedByOthers(key media.Key) bool {
	record, saved, _ := s.cfg.Ledger.Record(key)
	isInReach := record.Evicted() || slices.ContainsFunc(record.Holders, s.cfg.Up)
	return saved && isInReach
}

// AwaitWrites returns once this node's disk can get nothing more of a title that it knows to be deleted,
// and nothing at all if it knows that it is being removed.
func (s *Service) AwaitWrites() {
	for i := range s.holding.locks {
		func() {
			s.holding.locks[i].Lock()
			defer s.holding.locks[i].Unlock()
		}()
	}
}

// Verdict is what the ledger makes of a copy on this node.
type Verdict int

// The verdicts.
const (
	Owed     Verdict = iota // its record names this node
	Surplus                 // its record names other nodes
	Unsaved                 // this history proves that these bytes were never saved
	Unproven                // it has no record, but another history may have saved it
	Deleted                 // an operator deleted its title
	Pruned                  // an operator has had its segment's copies dropped, in this history
)

// Judge looks up a copy's record. The verdict is Unproven if that fails.
func (s *Service) Judge(c disk.Copy) (ledger.Record, Verdict, error) {
	r, saved, err := s.cfg.Ledger.Record(c.Key)
	if !saved && err == nil {
		r, _, err = s.cfg.Ledger.Pruned(c.Key)
	}
	switch recorded := saved && r.Digest == c.Digest; {
	case recorded && slices.Contains(r.Holders, s.cfg.Self):
		return r, Owed, nil
	case recorded:
		return r, Surplus, nil
	case s.cfg.Ledger.Deleted(c.Key.Title):
		return r, Deleted, nil
	case r.Facts.Pruned && r.Digest == c.Digest && r.Facts.PrunedIn == s.History():
		return r, Pruned, nil
	case err != nil || s.Provenance.IsUnproven(c.Key.Title): // asked last, since the history changes before the records do
		return r, Unproven, err
	default:
		return r, Unsaved, nil
	}
}

// Owes looks up a copy's record, and reports whether it names this node as a holder.
func (s *Service) Owes(c disk.Copy) (ledger.Record, bool, error) {
	r, verdict, err := s.Judge(c)
	return r, verdict == Owed, err
}

// Condemn is Custody.Condemn.
func (s *Service) Condemn(strays []disk.Copy) ledger.Void {
	s.holding.mu.Lock()
	defer s.holding.mu.Unlock()
	return s.holding.custody.Condemn(strays)
}

// Sweep deletes a condemned copy if no receipt binds it and it still has the given verdict, and
// reports whether it did.
func (s *Service) Sweep(c disk.Copy, as Verdict) (bool, error) {
	h := &s.holding
	h.locks[c.Digest[0]].Lock()
	defer h.locks[c.Digest[0]].Unlock()
	h.mu.Lock()
	released := h.custody.Released(c, s.cfg.Ledger.Boot(s.cfg.Self), s.cfg.Ledger.Voided(s.cfg.Self))
	h.mu.Unlock()
	deletable := as == Surplus || as == Unsaved || as == Pruned
	if !released || !deletable {
		return false, nil
	}
	// The record is read last: only after the void is its silence final.
	if _, verdict, err := s.Judge(c); verdict != as {
		return false, err
	}
	err := s.cfg.Store.Remove(c)
	return err == nil, err
}

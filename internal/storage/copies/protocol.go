package copies

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const referralHeader = "Wick-Ask"

// referral is a holder's answer that a segment is hot, and that another node has it.
type referral struct{ to member.ID }

func (r referral) Error() string { return "referred to " + r.to.String() }

func parseRequest(w http.ResponseWriter, r *http.Request) (c disk.Copy, mode string, ok bool) {
	query := r.URL.Query()
	c, err := disk.ParseCopy(query.Get("copy"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return c, query.Get("mode"), err == nil
}

func (s *Service) servePut(w http.ResponseWriter, r *http.Request) {
	c, mode, ok := parseRequest(w, r)
	if !ok {
		return
	}
	if r.ContentLength < 0 || r.ContentLength > disk.MaxSegment {
		http.Error(w, fmt.Sprintf("a segment needs a length of at most %d bytes", disk.MaxSegment), http.StatusRequestEntityTooLarge)
		return
	}
	defer s.traffic.Begin(r.Context(), transfer.PriorityOf(mode).Background())()
	body := buffer.New(int(r.ContentLength))
	defer body.Release()
	if _, err := io.ReadFull(r.Body, body.Bytes()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.answerPut(w, r, c, body.Bytes(), mode)
}

func (s *Service) answerPut(w http.ResponseWriter, r *http.Request, c disk.Copy, body []byte, mode string) {
	if peer.Caller(r).Role() == member.RoleWorker { // a member has waited already, but a worker has no ledger to tell by
		if err := s.awaitSurvivors(r.Context(), c.Key); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	receipt, err := s.hold(r.Context(), c, body, transfer.PriorityOf(mode))
	switch {
	case errors.Is(err, transfer.ErrDeleted):
		http.Error(w, err.Error(), http.StatusGone)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		_ = cbor.NewEncoder(w).Encode(receipt) // the sender notices a short reply
	}
}

// get reads a segment from another node, and calls hear whenever some of it arrives.
func (s *Service) get(ctx context.Context, from source, c disk.Copy, r ledger.Record, hear func()) (*buffer.Buffer, error) {
	start := time.Now()
	resp, err := s.cfg.Net.Do(ctx, from.node, http.MethodGet, transfer.Path(transfer.Route, c, from.mode)+"&checksum="+strconv.FormatUint(uint64(r.Facts.Checksum), 10), nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if from.mode == transfer.ModeOrRefer {
		s.gets.Observe(time.Since(start))
	}
	if to, err := member.ParseID(resp.Header.Get(referralHeader)); resp.StatusCode == http.StatusSeeOther && err == nil {
		return nil, referral{to}
	}
	if resp.StatusCode != http.StatusOK {
		return nil, peer.ResponseError(from.node, resp)
	}
	if resp.ContentLength != int64(r.Size) {
		return nil, fmt.Errorf("%s has %d bytes, not %d", from.node, resp.ContentLength, r.Size)
	}
	body := buffer.New(int(r.Size))
	if _, err := io.ReadFull(listening{resp.Body, hear}, body.Bytes()); err != nil {
		return nil, fmt.Errorf("read from %s: %w", from.node, err)
	}
	if !c.Digest.Matches(body.Bytes(), r.Facts.Checksum) {
		return nil, fmt.Errorf("read from %s: %w", from.node, disk.ErrCorrupt)
	}
	return body, nil
}

type listening struct {
	io.Reader
	hear func()
}

func (l listening) Read(p []byte) (int, error) {
	l.hear()
	return l.Reader.Read(p)
}

func (s *Service) serveGet(w http.ResponseWriter, r *http.Request) {
	c, mode, ok := parseRequest(w, r)
	if !ok {
		return
	}
	defer s.traffic.Begin(r.Context(), transfer.PriorityOf(mode).Background())()
	quick, _ := strconv.ParseUint(r.URL.Query().Get("checksum"), 10, 64) // without one, the digest is checked
	begun := false
	err := s.find(r.Context(), c, media.Checksum(quick), mode, func(piece []byte, size int) bool {
		if !begun {
			begun = true
			if mode == transfer.ModeOrRefer && s.refer(w, c, size, peer.Caller(r)) {
				return false
			}
			w.Header().Set("Content-Length", strconv.Itoa(size))
		}
		sent, err := w.Write(piece)
		s.metrics.servedBytes.Add(float64(sent))
		return err == nil
	})
	switch {
	case begun: // the asker notices a short reply
	case errors.Is(err, disk.ErrMissing):
		http.Error(w, err.Error(), http.StatusNotFound)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// refer counts a viewer's read, and reports whether it has sent the asker on to another node.
func (s *Service) refer(w http.ResponseWriter, c disk.Copy, size int, asker member.ID) bool {
	s.cfg.Archive.Used(c)
	to := s.crowds.refer(crowdKey{c, s.zoneOf(asker)}, size, asker)
	if to != member.None {
		s.metrics.referrals.Inc()
		w.Header().Set(referralHeader, to.String())
		w.WriteHeader(http.StatusSeeOther)
	}
	return to != member.None
}

// find streams a segment to another node, without asking a third.
func (s *Service) find(ctx context.Context, c disk.Copy, quick media.Checksum, mode string, send func([]byte, int) bool) (err error) {
	var body *buffer.Buffer
	if mode == transfer.ModeReferred { // before the cache, which a flight fills before it lands
		if f := s.flights.board(c); f != nil {
			body, err = f.wait(ctx, nil)
			if err != nil {
				return err
			}
		}
	}
	if body == nil {
		body = s.cache.get(c)
	}
	if body == nil {
		err = s.cfg.Store.Stream(c, quick, send)
		s.noteRead(c, err)
		return err
	}
	defer body.Release()
	send(body.Bytes(), len(body.Bytes()))
	return nil
}

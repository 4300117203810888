package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// Between nodes, a copy is PUT to and fetched from route?copy=NAME&mode=MODE. A fetch may add
// &checksum=NUMBER.
const (
	route          = "/copies/v1"
	referralHeader = "Wick-Ask"
	maxReceipt     = 256
)

// The modes of a request. Three tell a holder as much of the priority as it needs, and two are
// for reads that spread a crowd.
const (
	modeDirect     = "direct"
	modeBackground = "background"
	modePrewarm    = "prewarm"
	modeOrRefer    = "or-refer" // the holder may name a node that has the segment in memory
	modeReferred   = "relayed"  // to such a node: from memory, or from a fetch in progress
)

func modeOf(p media.Priority) string {
	return cmp.Or(map[media.Priority]string{media.Restore: modeBackground, media.Pinned: modeBackground, media.Prewarm: modePrewarm}[p], modeDirect)
}

func priorityOf(mode string) media.Priority {
	return cmp.Or(map[string]media.Priority{modeBackground: media.Restore, modePrewarm: media.Prewarm}[mode], media.Playback)
}

// referral is a holder's answer that a segment is hot, and that another node has it.
type referral struct{ to member.ID }

func (r referral) Error() string { return "referred to " + r.to.String() }

func copyPath(route string, c disk.Copy, mode string) string {
	return route + "?copy=" + url.QueryEscape(c.String()) + "&mode=" + mode
}

func parseRequest(w http.ResponseWriter, r *http.Request) (c disk.Copy, mode string, ok bool) {
	query := r.URL.Query()
	c, err := disk.ParseCopy(query.Get("copy"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return c, query.Get("mode"), err == nil
}

func (s *Service) put(ctx context.Context, to member.ID, c disk.Copy, body []byte, p media.Priority) (receipt ledger.Receipt, err error) {
	if to == s.cfg.Self {
		return s.hold(ctx, c, body, p)
	}
	if s.aheads.went(c.Key, to) {
		receipt, err = s.putAt(ctx, to, copyPath(joinRoute, c, modeOf(p)), nil)
		if _, refused := errors.AsType[*peer.RemoteError](err); !refused {
			return receipt, err
		}
	}
	return s.putAt(ctx, to, copyPath(route, c, modeOf(p)), body)
}

func (s *Service) putAt(ctx context.Context, to member.ID, path string, body []byte) (receipt ledger.Receipt, err error) {
	resp, err := s.cfg.Net.Do(ctx, to, http.MethodPut, path, body)
	if err != nil {
		return receipt, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return receipt, peer.ResponseError(to, resp)
	}
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxReceipt))
	if err == nil {
		err = codec.Unmarshal(reply, &receipt)
	}
	return receipt, err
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
	defer s.traffic.begin(r.Context(), priorityOf(mode).Background())()
	body := buffer.New(int(r.ContentLength))
	defer body.Release()
	if _, err := io.ReadFull(r.Body, body.Bytes()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.answerPut(w, r, c, body.Bytes(), mode)
}

func (s *Service) answerPut(w http.ResponseWriter, r *http.Request, c disk.Copy, body []byte, mode string) {
	receipt, err := s.hold(r.Context(), c, body, priorityOf(mode))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = cbor.NewEncoder(w).Encode(receipt) // the sender notices a short reply
}

// get reads a segment from another node, and calls hear whenever some of it arrives.
func (s *Service) get(ctx context.Context, from source, c disk.Copy, r ledger.Record, hear func()) (*buffer.Buffer, error) {
	start := time.Now()
	resp, err := s.cfg.Net.Do(ctx, from.node, http.MethodGet, copyPath(route, c, from.mode)+"&checksum="+strconv.FormatUint(uint64(r.Facts.Checksum), 10), nil)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if from.mode == modeOrRefer {
		s.gets.observe(time.Since(start))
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
	defer s.traffic.begin(r.Context(), priorityOf(mode).Background())()
	quick, _ := strconv.ParseUint(r.URL.Query().Get("checksum"), 10, 64) // without one, the digest is checked
	begun := false
	err := s.find(r.Context(), c, media.Checksum(quick), mode, func(piece []byte, size int) bool {
		if !begun {
			if begun = true; mode == modeOrRefer && s.refer(w, c, size, peer.Caller(r)) {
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
	to := s.crowds.refer(c, size, asker)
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
	if mode == modeReferred { // before the cache, which a flight fills before it lands
		if f := s.flights.board(c); f != nil {
			if body, err = f.wait(ctx, nil); err != nil {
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

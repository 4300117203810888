package admin

import (
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A client that hears no answer repeats its request, perhaps at another node. If it names the request with an
// Idempotency-Key, two things make the repeat harmless:
//
//   - Each command of the request has a Once that is derived from the key, so it is applied only once,
//     even if the first node died before it could answer.
//   - The answer is kept in the ledger before it is sent, and a repeat gets that.
//
// An answer may hold a new token, so it is encrypted under the caller's token and key.

const (
	maxIdempotencyKey = 255
	// maxKeptAnswer bounds an answer once it is compressed. A repeat of a request with a larger one is answered anew.
	maxKeptAnswer = 64 << 10
	// keepAnswerTimeout outlasts an election. After a longer outage the answer goes out unkept, before a client
	// or a proxy gives up on it, since it may have the only copy of a new token.
	keepAnswerTimeout = 20 * time.Second
	keepAnswerPause   = time.Second
	// firstAnswerWait is how long a repeat waits for the first attempt to keep its answer.
	firstAnswerWait  = 5 * time.Second
	firstAnswerPause = 20 * time.Millisecond
)

var (
	errKeyReused = refusal(http.StatusUnprocessableEntity, "this %s was used for another request: draw a new one for each change", api.IdempotencyHeader)
	// errSecretLost answers a repeat whose first attempt drew a secret, and has kept no answer yet.
	errSecretLost = refusal(http.StatusConflict, "a request with this %s was carried out, and is still under way or has lost its answer", api.IdempotencyHeader)

	errAnswerUnkept = refusal(http.StatusServiceUnavailable, "the cluster could not record this request yet, and may still carry it out: repeat it with the same %s", api.IdempotencyHeader)
)

// keyedRequest is a request that has an Idempotency-Key.
type keyedRequest struct {
	secret  []byte    // only a client with the same token and key can derive it
	content hash.Hash // of the method, the URL, its keys and as much of the body as has been read
	// onAnswer, if set, is told whether the caller gets this attempt's answer, and not that of one which ran beside it.
	onAnswer func(own bool)

	hasSent atomic.Bool // a command
	attempt *attempt    // nil unless it runsAlone

	mu sync.Mutex
	// applied counts the request's commands so far, by their subject.
	applied map[string]int
}

func (k *keyedRequest) derive(purpose ...any) []byte {
	mac := hmac.New(sha256.New, k.secret)
	fmt.Fprintln(mac, purpose...)
	return mac.Sum(nil)
}

// nextOnce gives the Once for the next command about a subject, and a function that counts that command.
func (k *keyedRequest) nextOnce(about string) (once []byte, count func()) {
	count = func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.applied[about]++
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.derive("command", k.content.Sum(nil), about, k.applied[about]), count
}

// firstPlace gives the place that a request names. If it has none, all attempts under its key get the index at which
// the first arrived.
func (d *decider) firstPlace(ctx context.Context, arrived member.LogIndex) (member.LogIndex, error) {
	c := callerOf(ctx)
	if c.keyed == nil || c.place != 0 {
		return cmp.Or(c.place, arrived), nil
	}
	first, err := d.Commit.Commit(ctx, ledger.Command{
		Once: c.keyed.derive("place", c.keyed.content.Sum(nil)), Answer: binary.AppendUvarint(nil, uint64(arrived)),
	})
	if err != nil {
		return 0, outcomeUnknown(err)
	}
	place, _ := binary.Uvarint(first.Answer)
	return member.LogIndex(place), nil
}

// awaitFirstAnswer gives an earlier attempt that drew a secret time to keep its answer, which serveOnce then sends.
func (d *decider) awaitFirstAnswer(ctx context.Context) {
	k := callerOf(ctx).keyed
	ctx, cancel := context.WithTimeout(ctx, firstAnswerWait)
	defer cancel()
	for k != nil && d.current(ctx) == nil {
		_, kept, err := d.Ledger.ResultOf(k.derive("answer"))
		if kept || err != nil || !sleep.For(ctx, firstAnswerPause) {
			return
		}
	}
}

// keptAnswer is what the ledger holds of an answer.
type keptAnswer struct {
	Request     []byte `json:"request"` // its hash
	Status      int    `json:"status"`
	ContentType string `json:"content_type"`
	Location    string `json:"location,omitempty"`
	Body        string `json:"body"`
}

// serveOnce serves a request, or repeats the answer to an earlier one with its Idempotency-Key. The node must be current.
func (h *Handler) serveOnce(w http.ResponseWriter, r *http.Request) {
	key := r.Header.Get(api.IdempotencyHeader)
	if key == "" || h.changesNothing(r) {
		h.mux.ServeHTTP(w, r)
		return
	}
	if len(key) > maxIdempotencyKey {
		h.refuse(w, r, refusal(http.StatusBadRequest, "an %s has up to %d bytes", api.IdempotencyHeader, maxIdempotencyKey))
		return
	}
	k := attachKey(r, key)
	first, found := h.findAnswer(k)
	if !found && runsAlone(h.operationOf(r)) {
		end, err := h.beginAttempt(r.Context(), k)
		if err != nil {
			k.sum(r) // or the caller may see a broken connection, and not why
			h.refuse(w, r, err)
			return
		}
		defer end()
		first, found = h.findAnswer(k)
	}
	if found {
		h.repeatAnswer(w, r, k, first)
		return
	}
	held := &heldAnswer{ResponseWriter: w, status: http.StatusOK}
	h.serveToTheEnd(held, r, k)
	if held.mayHaveChanged() {
		h.keepAnswer(r.Context(), k, held.toKeep(k.sum(r)))
	}
	// Two attempts may have run side by side. Both then give the answer that was kept first.
	first, found = h.findAnswer(k)
	if !found && k.onAnswer != nil {
		go h.insistOnAnswer(k, held.toKeep(k.sum(r)))
		w.Header().Del("Location")
		h.refuse(w, r, errAnswerUnkept)
		return
	}
	// A different request may have used the key meanwhile. It is too late to refuse this one, which has been carried out.
	found = found && bytes.Equal(first.Request, k.sum(r))
	if k.onAnswer != nil {
		k.onAnswer(!found || first.Body == held.body.String())
	}
	if found && !held.begun {
		h.repeatAnswer(w, r, k, first)
		return
	}
	held.send()
}

// attachKey makes a request a keyed one, and hashes its body from now on.
func attachKey(r *http.Request, key string) *keyedRequest {
	secret := sha256.Sum256([]byte(bearer(r) + "\n" + key))
	k := &keyedRequest{secret: secret[:], content: sha256.New(), applied: map[string]int{}}
	fmt.Fprintln(k.content, r.Method, r.URL.RequestURI())
	for _, keys := range r.Header.Values(api.ProtectHeader) {
		fmt.Fprintln(k.content, api.ProtectHeader, keys)
	}
	r.Body = hashedBody{io.TeeReader(r.Body, k.content), r.Body}
	callerOf(r.Context()).keyed = k
	return k
}

// changesNothing reports whether a request is safe to serve twice. The ledger remembers a limited number of answers,
// and a shop signs a URL for every viewer, so those answers would soon push out the ones that matter.
func (h *Handler) changesNothing(r *http.Request) bool {
	operation := h.operationOf(r)
	return onlyReads(r) || operation == api.SignTitle.Operation || operation == api.TakePlace.Operation
}

// insistOnAnswer calls onAnswer once the ledger has an answer for the key. Until then, a repeat may yet get another.
func (h *Handler) insistOnAnswer(k *keyedRequest, own keptAnswer) {
	for sleep.For(h.Life, keepAnswerPause) {
		h.keepAnswer(h.Life, k, own)
		if first, found := h.findAnswer(k); found {
			k.onAnswer(first.Body == own.Body)
			return
		}
	}
	k.onAnswer(false)
}

type hashedBody struct {
	io.Reader
	io.Closer
}

// sum reads the rest of a request, and gives its hash.
func (k *keyedRequest) sum(r *http.Request) []byte {
	_, _ = io.Copy(io.Discard, r.Body) // a body that is cut short has another hash
	return k.content.Sum(nil)
}

func (h *Handler) repeatAnswer(w http.ResponseWriter, r *http.Request, k *keyedRequest, first keptAnswer) {
	if !bytes.Equal(first.Request, k.sum(r)) {
		h.refuse(w, r, errKeyReused)
		return
	}
	w.Header().Set("Content-Type", first.ContentType)
	if first.Location != "" {
		w.Header().Set("Location", first.Location)
	}
	w.WriteHeader(first.Status)
	_, _ = io.WriteString(w, first.Body) // fails only if the caller has gone
}

// findAnswer finds none if the ledger can't be read. The commands' own Once still holds then.
func (h *Handler) findAnswer(k *keyedRequest) (answer keptAnswer, found bool) {
	result, kept, err := h.Ledger.ResultOf(k.derive("answer"))
	if kept && err == nil {
		answer, err = k.open(result.Answer)
	}
	if err != nil {
		h.Log.Warn("could not read a kept answer", "error", err)
	}
	return answer, kept && err == nil
}

// keepAnswer goes on if the client has gone, since that is the client which will repeat the request.
func (h *Handler) keepAnswer(ctx context.Context, k *keyedRequest, answer keptAnswer) {
	sealed, err := k.seal(answer)
	if len(sealed) > maxKeptAnswer {
		return
	}
	// The request itself may have revoked its token.
	ctx, cancel := context.WithTimeout(commit.Provided(context.WithoutCancel(ctx), nil), keepAnswerTimeout)
	defer cancel()
	if err == nil {
		_, err = h.Commit.Commit(ctx, ledger.Command{Once: k.derive("answer"), Answer: sealed})
	}
	if err == nil {
		err = h.current(ctx)
	}
	if err != nil {
		h.Log.Warn("could not keep an answer for its Idempotency-Key", "error", err)
	}
}

func (k *keyedRequest) cipher() (cipher.AEAD, error) {
	block, err := aes.NewCipher(k.derive("encryption"))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (k *keyedRequest) seal(answer keptAnswer) ([]byte, error) {
	var packed bytes.Buffer
	packer, packerErr := flate.NewWriter(&packed, flate.BestSpeed)
	aead, err := k.cipher()
	if err := errors.Join(packerErr, err); err != nil {
		return nil, err
	}
	err = errors.Join(json.NewEncoder(packer).Encode(answer), packer.Close())
	return aead.Seal(nil, nil, packed.Bytes(), nil), err
}

func (k *keyedRequest) open(sealed []byte) (answer keptAnswer, _ error) {
	aead, err := k.cipher()
	if err != nil {
		return answer, err
	}
	packed, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return answer, err
	}
	err = json.NewDecoder(flate.NewReader(bytes.NewReader(packed))).Decode(&answer)
	return answer, err
}

// heldAnswer holds an answer back until it has been kept. What a handler flushes, such as an
// import's progress, goes out at once and is no part of what is kept.
type heldAnswer struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
	begun  bool // the status has gone out
}

func (a *heldAnswer) WriteHeader(status int) { a.status = status }

func (a *heldAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }

// FlushError and Unwrap are for http.ResponseController.
func (a *heldAnswer) FlushError() error {
	a.send()
	return http.NewResponseController(a.ResponseWriter).Flush()
}

func (a *heldAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *heldAnswer) send() {
	if !a.begun {
		a.begun = true
		a.ResponseWriter.WriteHeader(a.status)
	}
	_, _ = a.body.WriteTo(a.ResponseWriter) // fails only if the caller has gone
	a.body.Reset()
}

func (a *heldAnswer) toKeep(request []byte) keptAnswer {
	return keptAnswer{
		Request: request, Status: a.status, Body: a.body.String(),
		ContentType: a.Header().Get("Content-Type"), Location: a.Header().Get("Location"),
	}
}

// mayHaveChanged is false for the refusals after which a repeat should be tried anew.
func (a *heldAnswer) mayHaveChanged() bool {
	settled := a.status/100 == 2 || a.status == http.StatusPreconditionFailed
	return settled && a.body.Len() > 0
}

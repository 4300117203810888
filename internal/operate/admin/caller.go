package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/heard"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A request can commit long after it was sent: it may lie in the socket of a paused node, its body may
// come slowly, and its sources may take hours. So a change begins only while its client waits for it. Its
// commands carry the settings that they were worked out from, and the one by which the token was last
// found good, and the ledger refuses them if those have changed.

// caller is the request for which the node acts.
type caller struct {
	*http.Request
	sent    time.Time // at the earliest
	read    time.Time
	place   member.LogIndex // that it names, or zero
	byFile  bool            // it acts by the authority of the cluster file, and rests on no token
	uploads bool            // its body is read only after its first command, which decides nothing
	begun   atomic.Bool     // one of its commands is in the log, so the rest follow
}

type callerKey struct{}

func withCaller(ctx context.Context, c *caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// callerOf is nil for what the node does by itself.
func callerOf(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

// asCaller makes all that a request changes depend on its caller. A change of the members is no
// command, so its token is checked before each attempt.
func (h *Handler) asCaller(r *http.Request) *http.Request {
	c := &caller{Request: r, sent: heard.SentAfter(r), read: time.Now(), byFile: isRecovery(r)}
	return r.WithContext(commit.Provided(withCaller(r.Context(), c), func() error {
		return errors.Join(h.mayBegin(c), h.checkCaller(c))
	}))
}

func (h *Handler) checkCaller(c *caller) error {
	if c.byFile {
		return nil
	}
	return h.checkToken(c.Request)
}

// clientPatience is how long a client surely waits. A node that is cut off does not hear it hang up.
const clientPatience = 2 * time.Second

// hangUpTrails is how far a client's hang-up may follow a request that its kernel has resent: a round trip, and a delayed ACK.
const hangUpTrails = 400 * time.Millisecond

// Each of these clients may since have repeated its change at another node, and then undone it.
var (
	errGone      = refusal(http.StatusServiceUnavailable, "the client has hung up, so its change was stopped")
	errOverslept = refusal(http.StatusServiceUnavailable, "the node was paused, so the change was stopped: repeat it if it is still wanted")
)

// maxUnread is the largest body that is read though its route needs none, since a hang-up shows only after its end.
const maxUnread = 64 << 10

// awaitHangUp gives a hang-up the time to arrive, if the request may be so old that its client has gone.
// Call it once the body has been read.
func (h *Handler) awaitHangUp(c *caller) error {
	if time.Since(c.sent) <= clientPatience && !h.Present.WasCutOff() {
		return nil
	}
	if c.ContentLength > 0 && c.ContentLength <= maxUnread {
		_, _ = io.Copy(io.Discard, c.Body)
	}
	if !sleep.For(c.Context(), hangUpTrails) {
		return errGone
	}
	return nil
}

func (h *Handler) mayBegin(c *caller) error {
	switch {
	case c.begun.Load():
		return nil
	case c.Context().Err() != nil:
		return errGone
	case h.Present.Overslept(c.read):
		return errOverslept
	}
	return nil
}

// restOn makes a command depend on a setting as it is now. Call it before the setting is read.
func (h *Handler) restOn(cmd *ledger.Command, name string) {
	value, _ := h.Ledger.Setting(name)
	cmd.If = append(cmd.If, ledger.Setting{Name: name, Value: value})
}

// decide is the only way in which the API changes the ledger. It has work make a command from a
// current ledger, and does so again if a setting or a title that the command rests on changes first.
func (h *Handler) decide(ctx context.Context, work func(*ledger.Command) error) (*ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	c := callerOf(ctx)
	if c != nil && !c.begun.Load() && !c.uploads {
		if err := h.awaitHangUp(c); err != nil {
			return nil, err
		}
	}
	if c != nil { // a repeated attempt must find its result, even if that revoked the token
		ctx = commit.Provided(ctx, func() error { return h.mayBegin(c) })
	}
	var place member.LogIndex
	if c != nil && !c.begun.Load() {
		place = c.place
	}
	// A command that another has overtaken is made again only while its client surely waits, and names no place.
	var last *ledger.Command
	var first *ledger.Result // of the attempt that was applied, but for what it lost
	began := time.Now()
	late := func() bool { return c != nil && !c.begun.Load() && time.Since(began) > clientPatience }
	for {
		cmd, err := h.workOut(ctx, c, place, work)
		if err != nil {
			return nil, err
		} else if last != nil && !reflect.DeepEqual(cmd.If, last.If) && late() {
			return nil, api.ErrOvertaken
		}
		last = &cmd
		switch result, err := h.Commit.Commit(ctx, cmd); {
		case err != nil:
			return nil, explainCommit(err)
		case result.Overtaken && len(result.LostEdits)+len(result.LostSwitches) == 0: // as during an upgrade
			return nil, api.ErrOvertaken
		case result.Overtaken:
			if len(result.LostEdits) == 0 && len(cmd.Edits)+len(cmd.Delete) > 0 { // the takedown was made, and a pin must follow it
				place = 0
			}
			if place != 0 || late() {
				return nil, api.ErrOvertaken
			}
			first, work = cmp.Or(first, result), func(again *ledger.Command) error {
				again.Edits, again.Settings = result.LostEdits, result.LostSwitches
				return h.stillWarmable(again.Settings)
			}
		case result.Refused == "":
			if c != nil {
				c.begun.Store(true)
			}
			_ = h.current(ctx) // the change is durable either way
			return cmp.Or(first, result), nil
		case result.Refused != ledger.Unmet:
			return nil, refusal(http.StatusConflict, "%s", result.Refused)
		}
	}
}

func (h *Handler) workOut(ctx context.Context, c *caller, place member.LogIndex, work func(*ledger.Command) error) (cmd ledger.Command, err error) {
	if c != nil && c.begun.Load() { // its later steps outlast an election
		if err := h.Consensus.Barrier(ctx); err != nil {
			return cmd, outcomeUnknown(err)
		}
	} else if err := h.current(ctx); err != nil {
		return cmd, err
	}
	if c != nil {
		h.restOn(&cmd, settingOf(bearer(c.Request)))
		if err := h.checkCaller(c); err != nil {
			return cmd, err
		}
		if err := h.mayBegin(c); err != nil {
			return cmd, err
		}
	}
	seen := h.Ledger.Applied()
	if err = work(&cmd); place != 0 && len(cmd.Delete) == 0 { // stillDue holds a deletion to its place
		seen = place
	}
	return h.Ledger.Ordered(cmd, seen), err
}

// commit decides a command that rests on no setting but the caller's token, and waits until this node shows the change.
func (h *Handler) commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	return h.decide(ctx, func(conditional *ledger.Command) error {
		cmd.If = conditional.If
		*conditional = cmd
		return nil
	})
}

// set changes settings.
func (h *Handler) set(ctx context.Context, settings ...ledger.Setting) error {
	_, err := h.commit(ctx, ledger.Command{Settings: settings})
	return err
}

func explainCommit(err error) error {
	switch {
	case errors.Is(err, commit.ErrTooLarge):
		return refusal(http.StatusRequestEntityTooLarge, "%v", err)
	case errors.Is(err, ledger.ErrUpgrading):
		return refusal(http.StatusConflict, "%v", err)
	}
	return outcomeUnknown(err)
}

func outcomeUnknown(err error) error {
	return refusal(http.StatusServiceUnavailable, "the change may or may not have been made, and is safe to repeat: %v", err)
}

package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// A request can commit long after it was sent: it may lie in the socket of a paused node, its body may come
// slowly, and its sources may take hours. So its commands carry the settings that they were worked out from,
// and the one by which its token was last found good, and the ledger refuses them if those have changed.
// place.go has the rule that keeps it from undoing a later decision.

// caller is the request for which the node acts.
type caller struct {
	*http.Request
	place  member.LogIndex // that it names, or zero
	keyed  *keyedRequest   // nil unless it has an Idempotency-Key
	byFile bool            // it acts by the authority of the cluster file, and rests on no token

	answer   http.Header
	caughtUp sync.Once
	// hasDeleted says that one of its import's commands deleted a revision.
	hasDeleted atomic.Bool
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
func (g *guard) asCaller(w http.ResponseWriter, r *http.Request) *http.Request {
	c := &caller{Request: r, byFile: g.operationOf(r).ByClusterFile, answer: w.Header()}
	return r.WithContext(commit.Provided(withCaller(r.Context(), c), func() error {
		return cmp.Or(r.Context().Err(), g.checkCaller(c))
	}))
}

func (g *guard) checkCaller(c *caller) error {
	if c.byFile {
		return nil
	}
	return cmp.Or(g.checkToken(c.Request), g.checkRetiring(c.Request))
}

var errGone = refusal(http.StatusServiceUnavailable, "the client has hung up, so its change was stopped")

// decider commits a request's changes, provided that its token and its place still hold.
type decider struct {
	*guard
	merger *merger.Merger
}

// restOnRoom makes a command depend on there being room for one more setting of a kind, and reports whether
// there is now. Those under the prefix that do not count towards the limit must not come and go.
func (d *decider) restOnRoom(cmd *ledger.Command, prefix string, limit int, counts func(ledger.Setting) bool) bool {
	present := d.Ledger.Settings(prefix)
	for _, setting := range present {
		if !counts(setting) {
			limit++
		}
	}
	cmd.IfFewer = append(cmd.IfFewer, ledger.Count{Prefix: prefix, Settings: limit})
	return len(present) < limit
}

func anySetting(ledger.Setting) bool { return true }

// decide makes an operator's decision, and succeeds only if all of it was made. The command that work builds is
// held to the request's place, and gets 412 for whatever was decided after that.
func (d *decider) decide(ctx context.Context, work func(*ledger.Command) error) (*ledger.Result, error) {
	c := callerOf(ctx)
	if c == nil || c.place == 0 {
		return d.decideBare(ctx, work)
	}
	result, err := d.submit(ctx, func(cmd *ledger.Command) error {
		cmd.Since = c.place
		return d.unlessRepeated(ctx, cmd, ofTitles, work(cmd))
	})
	if err == nil && !isWhole(result) {
		return result, api.Overtaken(result.Unmade())
	}
	return result, err
}

// decideBare holds a request with no place to the ledger that work saw. If another decision gets in between, the
// ledger refuses the command whole. Work then runs again, and judges by the new values whether a place is needed.
//
// Only a large change can lose a title after it has changed others. It is then made again for that title alone,
// since a value that is written twice could undo what another caller set in between.
func (d *decider) decideBare(ctx context.Context, work func(*ledger.Command) error) (*ledger.Result, error) {
	var unmade []media.TitleID
	for {
		result, err := d.submit(ctx, func(cmd *ledger.Command) error {
			cmd.Since = d.Ledger.Applied()
			cmd.Requires = ledger.Everything
			err := work(cmd)
			if len(unmade) > 0 {
				cmd.KeepTitles(unmade)
			}
			return d.unlessRepeated(ctx, cmd, ofTitles, err)
		})
		switch {
		case api.HasStatus(err, http.StatusPreconditionFailed):
		case len(unmade) > 0 && isRefusedByState(err):
			return nil, api.Overtaken(unmade)
		case err != nil || isWhole(result):
			return result, err
		default:
			unmade = result.Unmade()
		}
	}
}

func isWhole(result *ledger.Result) bool { return !result.Overtaken && len(result.Skipped) == 0 }

// isRefusedByState reports whether a change does not fit the ledger as that is now.
func isRefusedByState(err error) bool {
	statuses := []int{http.StatusNotFound, http.StatusConflict, http.StatusPreconditionRequired}
	return slices.ContainsFunc(statuses, func(status int) bool { return api.HasStatus(err, status) })
}

// unlessRepeated passes on the refusal of a change, unless an earlier attempt under the request's key has
// made it. A promotion, for one, finds nothing staged the second time. The command then only fetches the first result.
func (d *decider) unlessRepeated(ctx context.Context, cmd *ledger.Command, subject string, refused error) error {
	if !isRefusedByState(refused) {
		return refused
	}
	if made, err := d.wasMade(ctx, []byte(subject)); !made {
		return cmp.Or(err, refused)
	}
	*cmd = ledger.Command{Once: []byte(subject)}
	return nil
}

// wasMade reports whether an earlier attempt under the request's key has made its next command about a subject.
func (d *decider) wasMade(ctx context.Context, subject []byte) (bool, error) {
	c := callerOf(ctx)
	if c == nil || c.keyed == nil {
		return false, nil
	}
	once, _ := c.keyed.nextOnce(string(subject))
	_, made, err := d.Ledger.ResultOf(once)
	return made, err
}

// commit submits a command that rests on no setting but the caller's token. It is left to the caller to
// give it a Since, and to look at what lost.
func (d *decider) commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	return d.submit(ctx, func(conditional *ledger.Command) error {
		cmd.If = conditional.If
		*conditional = cmd
		return nil
	})
}

// set changes settings.
func (d *decider) set(ctx context.Context, settings ...ledger.Setting) error {
	_, err := d.commit(ctx, ledger.Command{Settings: settings})
	return err
}

// submit is the only way in which a request changes the ledger. It has work make a command from a current
// ledger, and does so again if a setting that the command rests on changes first. When it returns, this
// node shows the change.
func (d *decider) submit(ctx context.Context, work func(*ledger.Command) error) (*ledger.Result, error) {
	for {
		cmd, err := d.workOut(ctx, work)
		if err != nil {
			return nil, err
		}
		result, err := d.commitFor(ctx, cmd)
		switch {
		case errors.Is(err, ledger.ErrUpgrading):
			return nil, refusal(http.StatusConflict, "%v", err)
		case err != nil:
			return nil, outcomeUnknown(err)
		case result.Refused == "":
			d.logCommand(ctx, cmd, result)
			_ = d.current(ctx) // the change is durable either way
			return result, nil
		case result.Refused == ledger.Unmet:
		case result.Overtaken:
			lost := api.Overtaken(result.Lost)
			lost.Message = result.Refused
			return nil, lost
		default:
			return nil, refusal(http.StatusConflict, "%s", result.Refused)
		}
	}
}

// workOut outwaits an election, since a majority was there when the request was let in.
func (d *decider) workOut(ctx context.Context, work func(*ledger.Command) error) (cmd ledger.Command, _ error) {
	if checkClient(ctx) != nil {
		return cmd, errGone
	}
	catchingUp, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := d.Consensus.Barrier(catchingUp); err != nil {
		return cmd, outcomeUnknown(err)
	}
	if c := callerOf(ctx); c != nil {
		d.Ledger.RestOn(&cmd, d.settingOf(bearer(c.Request)))
		if err := d.checkCaller(c); err != nil {
			return cmd, err
		}
	}
	err := work(&cmd)
	return cmd, err
}

// ofTitles is the subject of a command that changes titles, and names no subject of its own.
const ofTitles = "titles"

// commitFor commits one of a request's commands, at most once for all of the request's repeats. A request whose
// commands come in any order, as an import's do, names the subject of each in its Once.
func (d *decider) commitFor(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	request := ctx
	ctx = commit.Provided(ctx, func() error { return checkClient(request) }) // a further attempt must find its result, even if that revoked the token
	c := callerOf(ctx)
	if c == nil || c.keyed == nil {
		cmd.Once = nil
		return d.Commit.Commit(ctx, cmd)
	}
	subject := string(cmd.Once)
	if subject == "" && len(cmd.Edits)+len(cmd.Delete) > 0 {
		subject = ofTitles
	}
	if err := d.enterAttempt(ctx, c.keyed); err != nil {
		return nil, err
	}
	c.keyed.hasSent.Store(true)
	var count func()
	cmd.Once, count = c.keyed.nextOnce(subject)
	result, err := d.Commit.Commit(ctx, cmd)
	if err == nil && result.Refused == "" {
		count()
	}
	return result, err
}

func outcomeUnknown(err error) error {
	return refusal(http.StatusServiceUnavailable, "the change may or may not have been made, and is safe to repeat: %v", err)
}

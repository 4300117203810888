package renew

import (
	"context"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A title is broken from a lasting fault of its source until a member finds it mended (mended.go). Viewers' requests
// are tried whatever the record says.

// faultsAtOnce is how many faults go in one command, as when a whole library is lost.
const faultsAtOnce = 256

// Fault is why a title is broken. Its fields are only ever added to.
type Fault struct {
	Title   media.TitleID `cbor:"-"`
	Reason  string        `cbor:"1,keyasint"`
	Node    member.ID     `cbor:"2,keyasint"`           // that met it
	Segment *media.Key    `cbor:"3,keyasint,omitempty"` // that failed, if one did
	// Lasted says that nothing but its duration speaks against the source, which so need not be read whole again.
	Lasted bool `cbor:"4,keyasint,omitempty"`
}

// Broken lists the faults that are not known to be mended, in order of title. It leaves out those of
// tracks that no current revision lists.
func Broken(l *ledger.Ledger) (faults []Fault) {
	for _, f := range faultsIn(l) {
		title, exists, err := l.RevisionWith(f.Title)
		inUse := err == nil && exists && !title.IsRetired()
		if err != nil || inUse {
			faults = append(faults, f)
		}
	}
	return faults
}

// IsBroken reports whether a revision has a fault that is not known to be mended.
func IsBroken(l *ledger.Ledger, id media.TitleID) bool {
	_, broken := l.Setting(ledger.BrokenPrefix + string(id))
	return broken
}

// settingOf is the stored form of a fault that this node has met.
func (r *Renewer) settingOf(f Fault) ledger.Setting {
	f.Node, f.Reason = r.cfg.Nodes.Net.Self(), clipped(f.Reason)
	value, _ := cbor.Marshal(f) // it is plain data
	return ledger.Setting{Name: ledger.BrokenPrefix + string(f.Title), Value: value}
}

// reasonOf words a track's failure for an operator, who must know which of the title's files to look at.
func (r *Renewer) reasonOf(id media.TitleID, cause error) string {
	if title, err := r.title(id); err == nil {
		cause = source.Name(title.Plan.Source.Location, cause)
	}
	return cause.Error()
}

// clipped makes a reason fit to be stored and sent.
func clipped(reason string) string { return fmt.Sprintf("%.500s", strings.ToValidUTF8(reason, "?")) }

func faultsIn(l *ledger.Ledger) (faults []Fault) {
	for _, s := range l.Settings(ledger.BrokenPrefix) {
		f := Fault{Title: media.TitleID(strings.TrimPrefix(s.Name, ledger.BrokenPrefix))}
		if err := codec.Unmarshal(s.Value, &f); err != nil {
			f.Reason = "its fault can't be read: " + err.Error()
		}
		faults = append(faults, f)
	}
	return faults
}

// markBroken keeps each title's first fault, of this one and those that wait. If that fails, the title's next
// failure tries again.
func (r *Renewer) markBroken(ctx context.Context, first Fault) {
	faults := []Fault{first}
	for range min(len(r.faults), faultsAtOnce) {
		faults = append(faults, <-r.faults)
	}
	var c ledger.Command
	reasons := map[media.TitleID]string{}
	for _, f := range faults {
		name := ledger.BrokenPrefix + string(f.Title)
		_, marked := r.cfg.Ledger.Setting(name)
		if marked || reasons[f.Title] != "" || !r.isCurrent(f.Title, f.Segment) {
			continue
		}
		c.Settings, reasons[f.Title] = append(c.Settings, r.settingOf(f)), f.Reason
	}
	if len(reasons) == 0 {
		return
	}
	if _, err := r.commit(ctx, c); err == nil {
		for id, reason := range reasons {
			r.cfg.Log.Warn("a title is broken", "title", id, "reason", reason)
		}
	}
}

// isCurrent reports whether a title's current revision lists a track. The tracks of an older title share one name,
// so a segment, if there is one, says which is meant.
func (r *Renewer) isCurrent(name media.TitleID, segment *media.Key) bool {
	revision, listed, _ := r.cfg.Ledger.RevisionWith(name) // a failed read counts as no
	if !listed || revision.IsRetired() {
		return false
	}
	if segment == nil {
		return true
	}
	track := revision.Plan.Track(segment.Rendition)
	return track != nil && revision.NameOf(track) == name
}

// isPinned reports whether an operator has asked to warm a track's title, and so may wait to hear that it is mended.
func (r *Renewer) isPinned(name media.TitleID) bool {
	revision, listed, _ := r.cfg.Ledger.RevisionWith(name) // a failed read counts as no
	return listed && r.cfg.Ledger.IsPinned(revision.ID)
}

package ledger

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// This file reads the decisions of releases 0.1 to 0.4 as stamps. Release 0.4 kept its terms, and an index
// with most decisions. Release 0.3 kept only the indexes, and the first two kept neither.

// termsOrStandIn gives a ledger from before 0.4 one term, which is named after what is random in it.
func (l *Ledger) termsOrStandIn() (terms, error) {
	list, err := termsOf(l.db)
	if len(list) > 0 || err != nil {
		return list, err
	}
	nonce, err := l.lastNonce()
	if nonce == nil {
		s := l.state.Load()
		sum := media.Sum(fmt.Append(nil, s.boots, s.tally))
		nonce = sum[:]
	}
	return terms{{TermID: termIDOf(nonce), Index: max(1, l.Applied())}}, err
}

// lastNonce is nil if there was none, as in release 0.1.
func (l *Ledger) lastNonce() ([]byte, error) {
	nonce, _, err := l.db.get(ringKey(l.state.Load().nonces - 1))
	return nonce, err
}

// HasTerms is false for a ledger from before 0.4, whose stamps can be compared with no other's.
func (l *Ledger) HasTerms() (bool, error) {
	list, err := termsOf(l.db)
	return len(list) > 0, err
}

// HasApplied reports whether the ledger's own log has every decision of another. It goes by the nonces that
// the ledger still remembers, so it also works for a backup that has no terms.
func (l *Ledger) HasApplied(other *Ledger) (bool, error) {
	last, err := other.lastNonce()
	if last == nil {
		return false, err
	}
	_, applied, err := l.db.get(nonceKey(last))
	return applied, err
}

// SharesLogWith reports whether two ledgers are shown to have had a decision in common.
func (l *Ledger) SharesLogWith(other *Ledger) (shares bool, err error) {
	own, ownErr := termsOf(l.db)
	theirs, theirErr := termsOf(other.db)
	if err := errors.Join(ownErr, theirErr); err != nil {
		return false, err
	}
	if len(own) > 0 && len(theirs) > 0 && own[0].TermID == theirs[0].TermID {
		return true, nil
	}
	err = each(other.db, []byte{spaceResult}, []byte{spaceResult + 1}, func(key, _ []byte) (more bool, err error) {
		_, shares, err = l.db.get(key)
		return !shares, err
	})
	return shares, err
}

// oldLinks reads the settings "met/STRETCH/INDEX", which say where release 0.4 had merged a backup or a note.
func oldLinks(l *Ledger, list terms) (trail merge.Trail) {
	const prefix = "met/"
	for _, s := range l.Settings(prefix) {
		name, number, _ := strings.Cut(strings.TrimPrefix(s.Name, prefix), "/")
		index, _ := strconv.ParseUint(number, 10, 64) // zero proves nothing
		before := member.LogIndex((&fields{rest: s.Value}).number())
		trail = append(trail, merge.Link{From: list.stamp(before + 1), After: oldStamp(name, member.LogIndex(index))})
	}
	return trail
}

// oldStamp takes a term ID as release 0.4 wrote it: the whole nonce, in hexadecimal.
func oldStamp(termID string, index member.LogIndex) merge.Stamp {
	nonce, _ := hex.DecodeString(termID)
	return merge.Stamp{TermID: termIDOf(nonce), Index: index}
}

// oldCredentialIndexes reads the settings "decided/NAME", which hold the index just before a credential's last decision.
func oldCredentialIndexes(settings settingTree) map[string]member.LogIndex {
	const prefix = "decided/"
	indexes := map[string]member.LogIndex{}
	for s := range settings.under(prefix) {
		indexes[strings.TrimPrefix(s.Name, prefix)] = member.LogIndex((&fields{rest: s.Value}).number()) + 1
	}
	return indexes
}

// oldNote is what release 0.4 kept on each disk, beside a list of the deleted revisions.
type oldNote struct {
	Terms       map[string]member.LogIndex           `cbor:"1,keyasint"`
	Titles      map[media.TitleID]media.Availability `cbor:"2,keyasint"`
	Credentials []Setting                            `cbor:"3,keyasint"`
	Dated       map[media.TitleID]Decisions          `cbor:"4,keyasint"` // dates that were lifted too
	Decided     map[media.TitleID]Decisions          `cbor:"6,keyasint"`
	Merged      map[string]member.LogIndex           `cbor:"7,keyasint"`
}

// ConvertOldNote reads a disk's note of restrictions from release 0.4.
func ConvertOldNote(data []byte) (state merge.State, _ error) {
	var note oldNote
	if err := codec.Unmarshal(data, &note); err != nil {
		return state, err
	}
	var list terms
	for name, last := range note.Terms {
		list = append(list, oldStamp(name, last))
	}
	if len(list) == 0 {
		return state, errCorrupt
	}
	slices.SortFunc(list, func(a, b merge.Stamp) int { return int(int64(a.Index) - int64(b.Index)) })
	head := list.head()
	state = merge.State{Trail: list.links(), Heads: []merge.Stamp{head}, Credentials: merge.Credentials{}}
	for name, last := range note.Merged {
		state.Trail = append(state.Trail, merge.Link{From: head, After: oldStamp(name, last)})
	}
	for _, s := range note.Credentials {
		state.Credentials[s.Name] = merge.Decided(head, merge.Secret(s.Value))
	}
	for id, at := range note.Dated {
		a := note.Titles[id]
		state.Titles = append(state.Titles, merge.Title{ID: id, From: restriction(list, at.From, a.From), Until: restriction(list, at.Until, a.Until)})
	}
	for id, a := range note.Titles {
		at, placed := note.Decided[id]
		if !placed {
			at = Decisions{Withdrawn: indexIf(a.Withdrawn, head.Index), From: indexIf(a.From != 0, head.Index), Until: indexIf(a.Until != 0, head.Index)}
		}
		state.Titles = append(state.Titles, merge.Title{
			ID: id, Access: restriction(list, at.Withdrawn, accessOf(a)), From: restriction(list, at.From, a.From), Until: restriction(list, at.Until, a.Until),
		})
	}
	return state, nil
}

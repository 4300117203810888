package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Indexes and terms can't order two ledgers: nodes that return on old folders write other entries
// under the same ones. Nonces can, since they are random and every decision has one. Two ledgers
// that have applied a nonce have the same log up to it.
//
// The latest nonces are remembered anyway. From version 4 a ledger also keeps, for ever, the first
// nonce of each term and the index of its last one. A term has one leader, so two ledgers in which
// a term begins alike agree for as far as both have followed it.

// mergedPrefix and the name of a stretch say how far the backups that were restored had followed it.
const mergedPrefix = "merged/"

// maxMerged is how many of a backup's stretches a restore notes. A backup from before them all counts as unseen.
const maxMerged = 1000

// stretches gives, by the first nonce of a term, the index of that term's last nonce.
type stretches map[string]member.LogIndex

func (t *txn) extendTrail(nonce []byte) error {
	if !t.keepsTrail() {
		return nil
	}
	key := binary.BigEndian.AppendUint64([]byte{spaceTrail}, uint64(t.term))
	value, begun, err := t.ledger.db.get(key)
	if begun {
		f := fields{rest: value}
		f.number()
		nonce, err = f.rest, f.err
	}
	t.batch.set(key, append(appendNumbers(nil, uint64(t.applied)), nonce...))
	return err
}

func (l *Ledger) trail() (stretches, error) {
	trail := stretches{}
	return trail, each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(_, value []byte) (bool, error) {
		f := fields{rest: value}
		through := member.LogIndex(f.number())
		trail[fmt.Sprintf("%x", f.rest)] = through
		return true, f.err
	})
}

// Footprint is the end of the trail. It is empty if there is none, or it can't be read.
func (l *Ledger) Footprint() (last []byte) {
	_ = each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(key, value []byte) (bool, error) {
		last = slices.Concat(key, value)
		return true, nil
	})
	return last
}

// Contradicts reports whether this ledger has come as far as another's Footprint, by another log.
func (l *Ledger) Contradicts(footprint []byte) bool {
	const keySize = 1 + 8
	if len(footprint) <= keySize {
		return false
	}
	theirs := fields{rest: footprint[keySize:]}
	through := theirs.number()
	if theirs.err != nil || uint64(l.Applied()) < through {
		return false
	}
	value, _, err := l.db.get(footprint[:keySize])
	own := fields{rest: value}
	return err == nil && (own.number() < through || !bytes.Equal(own.rest, theirs.rest))
}

// reached reads the settings that say how far stretches were followed.
func (l *Ledger) reached(prefix string) stretches {
	reached := stretches{}
	for _, s := range l.Settings(prefix) {
		reached[strings.TrimPrefix(s.Name, prefix)] = member.LogIndex((&fields{rest: s.Value}).number())
	}
	return reached
}

// shared is an index through which two logs are the same, or zero.
func (s stretches) shared(other stretches) (shared member.LogIndex) {
	for name, through := range other {
		shared = max(shared, min(through, s[name]))
	}
	return shared
}

// latestFirst names the stretches.
func (s stretches) latestFirst() []string {
	return slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Compare(s[b], s[a]) })
}

// lastNonce is nil if there was none, as under version 1.
func (l *Ledger) lastNonce() ([]byte, error) {
	nonce, _, err := l.db.get(ringKey(l.state.Load().nonces - 1))
	return nonce, err
}

// ownStretches is the trail. A ledger that has none is one stretch, which is named after what is random in it.
func (l *Ledger) ownStretches() (stretches, error) {
	trail, err := l.trail()
	if len(trail) > 0 || err != nil {
		return trail, err
	}
	nonce, err := l.lastNonce()
	if nonce == nil {
		s := l.state.Load()
		sum := media.Sum(fmt.Append(nil, s.boots, s.tally))
		nonce = sum[:16]
	}
	return stretches{fmt.Sprintf("%x", nonce): 1}, err
}

// Kinship is what can be proved about a ledger and a backup.
type Kinship struct {
	// Related says that they come from one log.
	Related bool
	// Seen says that the ledger has been through every decision of the backup, in its log or by a restore.
	Seen bool
	// Shared, unless it is zero, is an index through which their logs are the same.
	Shared member.LogIndex
	// Merged is the settings by which the ledger notes that it has taken the backup in.
	Merged []Setting

	theirs stretches // the backup's
}

// KinshipWith compares the ledger with a backup.
func (l *Ledger) KinshipWith(backup *Ledger) (k Kinship, err error) {
	own, ownErr := l.trail()
	theirs, theirErr := backup.ownStretches()
	last, err := backup.lastNonce()
	if err := errors.Join(ownErr, theirErr, err); err != nil {
		return k, err
	}
	k.Shared, k.theirs = own.shared(theirs), theirs
	merged, names := l.reached(mergedPrefix), theirs.latestFirst()
	has := func(name string, through member.LogIndex) bool { return max(own[name], merged[name]) >= through }
	if k.Seen = has(names[0], theirs[names[0]]); !k.Seen && last != nil {
		_, k.Seen, err = l.db.get(nonceKey(last))
	}
	if k.Related = k.Seen || k.Shared > 0; !k.Related && err == nil {
		k.Related, err = l.sharesNonce(backup)
	}

	news := backup.reached(mergedPrefix)
	for _, name := range names[:min(len(names), maxMerged)] {
		news[name] = max(news[name], theirs[name])
	}
	for _, name := range news.latestFirst() {
		if !has(name, news[name]) {
			k.Merged = append(k.Merged, Setting{Name: mergedPrefix + name, Value: appendNumbers(nil, uint64(news[name]))})
		}
	}
	return k, err
}

func (l *Ledger) sharesNonce(other *Ledger) (shares bool, err error) {
	err = each(other.db, []byte{spaceResult}, []byte{spaceResult + 1}, func(key, _ []byte) (more bool, err error) {
		_, shares, err = l.db.get(key)
		return !shares, err
	})
	return shares, err
}

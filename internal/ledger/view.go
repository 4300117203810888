package ledger

import (
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// View shows a ledger at one moment, in the format that package merge joins. It is not safe for concurrent use.
type View struct {
	Head           merge.Stamp
	Trail          merge.Trail
	CatalogVersion uint64
	Version        member.Version // the cluster's

	terms    terms
	nonces   uint64
	settings settingTree
	subjects subjectLog
	db       sweep
	walks    sweep // further cursors, for listing keys
	switches switchCursors
}

// View must be closed.
func (l *Ledger) View() (_ *View, err error) {
	l.writing.Lock() // so that all cursors show the same entry
	defer l.writing.Unlock()
	s := l.state.Load()
	v := &View{CatalogVersion: s.catalogVersion, Version: s.version, nonces: s.nonces, settings: s.settings, subjects: s.subjects}
	v.terms, err = l.termsOrStandIn()
	if err != nil {
		return nil, err
	}
	v.Trail, err = l.trailOf(v.terms)
	if err != nil {
		return nil, err
	}
	v.Head = v.terms.head()
	v.db, err = newSweep(l.db)
	if err != nil {
		return nil, err
	}
	v.walks, err = newSweep(l.db)
	if err != nil {
		return nil, errors.Join(err, v.db.close())
	}
	v.switches, err = openSwitchCursors(l.db)
	if err != nil {
		return nil, errors.Join(err, v.db.close(), v.walks.close())
	}
	return v, nil
}

// switchCursors walk every switch but the pins, of which each title that was ever withdrawn has left one.
// The first has the revoked subjects.
type switchCursors []cursor

func openSwitchCursors(db store) (cursors switchCursors, _ error) {
	subjects, pastSubjects := switchKey(RevokedSubjectPrefix), switchKey(pastPrefix(RevokedSubjectPrefix))
	for _, keys := range [][2][]byte{
		{subjects, pastSubjects},
		{{spaceSwitch}, subjects},
		{pastSubjects, switchKey(WarmPrefix)},
		{switchKey(pastPrefix(WarmPrefix)), {spaceSwitch + 1}},
	} {
		c, err := db.open(keys[0], keys[1])
		if err != nil {
			return nil, errors.Join(err, cursors.close())
		}
		cursors = append(cursors, c)
	}
	return cursors, nil
}

func (s switchCursors) close() (err error) {
	for _, c := range s {
		err = errors.Join(err, c.close())
	}
	return err
}

// Close reports any error that ended a walk early.
func (v *View) Close() error { return errors.Join(v.db.close(), v.walks.close(), v.switches.close()) }

// Setting is Ledger.Setting at the view's moment.
func (v *View) Setting(name string) (value []byte, isSet bool) {
	return v.settings.lookup(name)
}

// Title is quickest if the ids come in order.
func (v *View) Title(id media.TitleID) (merge.Title, error) {
	t, err := v.readTitle(id)
	if err == nil {
		err = errors.Join(t.readMedia(v.db), t.readAiring(v.db))
		t.dropDeletedDescription()
	}
	return t.Title, err
}

// Lists reports whether the catalogue has a title, with a current revision.
func (v *View) Lists(id media.TitleID) (bool, error) {
	listed, listingErr := listingOf(v.db, id)
	_, found, err := v.db.get(idKey(spaceTitle, id.At(listed.Revision)))
	return found, errors.Join(listingErr, err)
}

// IsOwn reports whether a decision was made in the ledger's own log, and did not come with a merge.
func (v *View) IsOwn(s merge.Stamp) bool { return !s.IsZero() && v.terms.reached(s) == s.Index }

// Restrictions is what a disk keeps of a title. That leaves out the media and the names, unless a revision was
// deleted or staged, or a track removed. A tombstone must not travel without the revisions that outlived it, or the
// title would pass for deleted, nor a staging without the revision that it keeps on air. A removal is part of a revision.
func (v *View) Restrictions(id media.TitleID) (merge.Title, error) {
	t, err := v.readTitle(id)
	if err == nil && v.Version >= member.Version7 && len(t.Tombstones)+len(t.Held) > 0 {
		return v.Title(id)
	}
	if err == nil && v.Version >= member.Version10 && t.listing.Revision > 1 { // a removal makes a revision
		hasRemoval := false
		err = eachLiving(v.db, id, func(revision *media.Title) bool {
			hasRemoval = revision.Plan.Removals != nil && len(revision.Plan.Removals.Tracks) > 0
			return !hasRemoval
		})
		if hasRemoval {
			return v.Title(id)
		}
	}
	return t.Restrictions(), err
}

// IDs yields every id that the ledger knows anything of. A view has only one such walk.
func (v *View) IDs() iter.Seq2[media.TitleID, error] {
	// A title with no listing is a first revision, living or deleted.
	return func(yield func(media.TitleID, error) bool) {
		for _, space := range []byte{spaceListing, spaceTitle, spaceDeleted} {
			for key := range keysOf(v.walks[space]) {
				id := media.TitleID(key[1:])
				if id != id.Base() {
					continue
				}
				_, listed, err := v.db.get(idKey(spaceListing, id))
				if listed && space != spaceListing {
					continue
				}
				if !yield(id, err) {
					return
				}
			}
		}
	}
}

func keysOf(c cursor) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			key, _, ok := c.next()
			if !ok || !yield(key) {
				return
			}
		}
	}
}

// Credentials gives the settings that are merged by their stamps, those that were removed too. A view gives them only once.
func (v *View) Credentials() (merge.Credentials, error) {
	return v.credentials(v.settings.under(""), v.switches, nil)
}

// CredentialsAfter is Credentials for a caller that has them as they were at an index of this log. It may leave out
// the subjects that were revoked by then.
func (v *View) CredentialsAfter(index member.LogIndex) (merge.Credentials, error) {
	subjects, known := v.subjects.since(index)
	if !known {
		return v.Credentials()
	}
	return v.credentials(v.settings.outside(RevokedSubjectPrefix), v.switches[1:], subjects)
}

func (v *View) credentials(settings iter.Seq[Setting], cursors switchCursors, subjects []loggedSubject) (merge.Credentials, error) {
	decided := oldCredentialIndexes(v.settings)
	for s := range settings {
		decided[s.Name] = max(decided[s.Name], 1)
	}
	for _, s := range subjects {
		decided[s.name] = s.at
	}
	for _, switches := range cursors {
		for key := range keysOf(switches) {
			value, _, err := v.db.get(key)
			if err != nil {
				return nil, err
			}
			decided[string(key[1:])] = member.LogIndex((&fields{rest: value}).number())
		}
	}
	credentials := merge.Credentials{}
	for _, name := range slices.Sorted(maps.Keys(decided)) {
		if !KindOf(name).isStamped() || name == SigningPrefix {
			continue
		}
		brought, _, err := lookup(v.db, mergedCredentialKey(name), decodeAs[mergedCredential])
		if err != nil {
			return nil, err
		}
		credentials[name] = brought.Value
		if brought.At != decided[name] {
			credentials[name] = merge.Decided(v.terms.stamp(decided[name]), merge.Secret(v.settings.get(name)))
		}
	}
	return credentials, nil
}

// Credentials is that of a View of the ledger as it is now.
func (l *Ledger) Credentials() (merge.Credentials, error) {
	view, err := l.View()
	if err != nil {
		return nil, err
	}
	credentials, err := view.Credentials()
	return credentials, errors.Join(err, view.Close())
}

func decodeAs[T any](value []byte) (decoded T, err error) {
	err = decode(value, &decoded)
	return decoded, err
}

package ledger

import (
	"bytes"
	"errors"
)

// ErrClosed is returned by a ledger that was closed.
var ErrClosed = errors.New("the ledger is closed")

// store is the ordered key-value store under the rules. Reads may run beside anything; the
// ledger makes sure that only one write or replace runs at a time.
type store interface {
	// get returns a value that the caller may keep but not change.
	get(key []byte) (value []byte, ok bool, err error)
	// open gives a frozen view of the keys from lo up to, but not including, hi.
	open(lo, hi []byte) (cursor, error)
	// newBatch starts an atomic write of about size bytes. Reads don't see it until it commits.
	newBatch(size int) batch
	// replace swaps the whole content, atomically and durably, for the pairs that fill puts in
	// ascending order. If fill fails, nothing changes.
	replace(fill func(put func(key, value []byte) error) error) error
	// flush makes every committed batch durable.
	flush() error
	close() error
}

// cursor walks pairs in order. A pair is good until the next call.
type cursor interface {
	next() (key, value []byte, ok bool)
	// seek moves to a key, and gives its value if it is there. A key soon after the last costs little.
	seek(key []byte) (value []byte, ok bool, err error)
	// close reports any error that ended the walk early.
	close() error
}

// batch copies what it is given.
type batch interface {
	set(key, value []byte)
	remove(key []byte)
	commit() error
}

// each visits the pairs from lo up to hi for as long as visit asks for more.
func each(db store, lo, hi []byte, visit func(key, value []byte) (more bool, err error)) (err error) {
	c, err := db.open(lo, hi)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	for more := true; more && err == nil; {
		key, value, ok := c.next()
		if !ok {
			break
		}
		more, err = visit(key, value)
	}
	return err
}

// sweep reads the catalogue's keys through one cursor a space. In order of id, that is several
// times as quick as the store's get, which searches every level anew.
type sweep map[byte]cursor

// newSweep opens the spaces in the order in which a title comes and goes.
func newSweep(db store) (sweep, error) {
	s := sweep{}
	for _, space := range []byte{spaceAiring, spaceListing, spaceTitle, spaceDeleted, spaceSpent, spaceTombstones, spaceFiles, spaceMerged, spaceDisputed, spaceSwitch, spaceNonce, spaceName} {
		c, err := db.open([]byte{space}, []byte{space + 1})
		if err != nil {
			return nil, errors.Join(err, s.close())
		}
		s[space] = c
	}
	return s, nil
}

func (s sweep) get(key []byte) ([]byte, bool, error) {
	value, ok, err := s[key[0]].seek(key)
	return bytes.Clone(value), ok, err
}

func (s sweep) close() (err error) {
	for _, c := range s {
		err = errors.Join(err, c.close())
	}
	return err
}

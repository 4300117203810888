package ledger

import "errors"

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
func each(db store, lo, hi []byte, visit func(key, value []byte) (more bool, err error)) error {
	c, err := db.open(lo, hi)
	if err != nil {
		return err
	}
	for more := true; more && err == nil; {
		key, value, ok := c.next()
		if !ok {
			break
		}
		more, err = visit(key, value)
	}
	return errors.Join(err, c.close())
}

package ledger

import (
	"errors"

	"github.com/wick-cluster/wick/internal/media"
)

// Ranking walks the titles as they were at one moment, most popular first. It is not safe for concurrent use.
type Ranking struct {
	ranks cursor
	db    sweep
}

// Ranking begins a walk after the given title, or at the top. It must be closed.
func (l *Ledger) Ranking(after *media.Title) (*Ranking, error) {
	l.writing.Lock() // so that all cursors show the same entry
	defer l.writing.Unlock()
	ranks, err := l.db.open(rankAfter(after), []byte{spaceRank + 1})
	if err != nil {
		return nil, err
	}
	db, err := newSweep(l.db)
	if err != nil {
		return nil, errors.Join(err, ranks.close())
	}
	return &Ranking{ranks: ranks, db: db}, nil
}

func rankAfter(title *media.Title) []byte {
	if title == nil {
		return []byte{spaceRank}
	}
	return justAfter(appendRankKey(nil, title.Popularity, title.ID))
}

// Next gives nil after the last title.
func (r *Ranking) Next() (*media.Title, error) {
	key, _, more := r.ranks.next()
	if !more {
		return nil, nil
	}
	title, known, err := readWithStaging(r.db, media.TitleID(key[min(len(key), rankPrefixLen):]))
	if !known && err == nil {
		err = errCorrupt
	}
	return title, err
}

// Close reports any error that ended the walk early.
func (r *Ranking) Close() error { return errors.Join(r.ranks.close(), r.db.close()) }

package admin

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	searchResults = 50
	maxQuery      = 400 // characters
	// indexFor is how long the index is kept, so that a node nobody searches on holds none.
	indexFor  = 5 * time.Minute
	indexPage = 2000
)

// searcher finds titles in this node's ledger by words of their name or id.
type searcher struct {
	ledger  *ledger.Ledger
	current func(*http.Request) error // returns once the ledger is as new as a request needs

	mu       sync.Mutex
	index    map[media.TitleID]searchEntry // by the catalogue's id
	follower ledger.Follower
}

type searchEntry struct {
	popularity   float64
	text         string // folded
	availability media.Availability
	isOffAir     bool // no revision is live
}

func (s *searcher) search(r *http.Request) (api.Found, error) {
	query := r.URL.Query().Get("q")
	if utf8.RuneCountInString(query) > maxQuery {
		return api.Found{}, refusal(http.StatusBadRequest, "a search is at most %d characters", maxQuery)
	}
	if err := s.current(r); err != nil {
		return api.Found{}, err
	}
	titles, matches, err := s.find(strings.TrimSpace(query), r.URL.Query().Get("state"))
	found := api.Found{Titles: []api.Title{}, Matches: matches}
	for _, title := range titles {
		found.Titles = append(found.Titles, describe(title))
	}
	return found, err
}

// find gives the most popular titles that hold every word of the query, after one whose id it is. An empty state
// stands for all.
func (s *searcher) find(query, state string) (titles []*media.Title, matches int, err error) {
	if query == "" && state == "" {
		titles, err = s.ledger.TitlesByPopularity(nil, searchResults)
		return titles, s.ledger.TitleCount(), err
	}
	ids, matches, err := s.match(query, state)
	for _, id := range ids {
		title, ok, err := s.ledger.Newest(id)
		if err != nil {
			return nil, 0, err
		}
		if ok {
			titles = append(titles, title)
		}
	}
	return titles, matches, err
}

func (s *searcher) match(query, state string) (best []media.TitleID, matches int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.catchUp(); err != nil {
		return nil, 0, err
	}
	rank := func(id media.TitleID) float64 {
		if string(id) == query {
			return math.Inf(1)
		}
		return s.index[id].popularity
	}
	order := func(a, b media.TitleID) int { return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(a, b)) }
	words := strings.Fields(fold(query))
	now := time.Now()
	for id, entry := range s.index {
		if state != "" && api.StateOf(&media.Title{Availability: entry.availability, Staged: entry.isOffAir}, now) != state {
			continue
		}
		if slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(entry.text, word) }) {
			continue
		}
		matches++
		if len(best) < searchResults || order(id, best[searchResults-1]) < 0 {
			at, _ := slices.BinarySearchFunc(best, id, order)
			best = slices.Insert(best[:min(len(best), searchResults-1)], at, id)
		}
	}
	return best, matches, nil
}

// catchUp builds the index if there is none, and otherwise reads the titles that changed.
func (s *searcher) catchUp() error {
	if s.index == nil {
		s.index = map[media.TitleID]searchEntry{}
		time.AfterFunc(indexFor, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.index, s.follower = nil, ledger.Follower{}
		})
	}
	for {
		news, err := s.follower.Next(s.ledger, indexPage)
		if err != nil || news.UpToDate {
			return err
		}
		if news.WalkBegan {
			clear(s.index)
		}
		for _, title := range news.Titles {
			text := fold(string(title.ID.Base()) + " " + title.Name)
			s.index[title.ID.Base()] = searchEntry{title.Popularity, text, title.Availability, title.Staged && title.Live == ""}
		}
		for _, id := range news.Gone {
			delete(s.index, id)
		}
	}
}

// fold drops the differences of case and accents that people do not type.
func fold(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(text)))
}

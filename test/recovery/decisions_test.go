//go:build linux

package recovery

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// decide makes one random decision through a node.
func (s *story) decide(n *rig.Node) {
	title, choice := pick(s, titles), s.random.IntN(9)
	revisions := s.revisions(n, title)
	switch {
	case choice == 0:
		s.issueOrRevoke(n)
	case len(revisions) == 0 || choice <= 2:
		s.importFilm(n, title, len(revisions) == 0)
	case choice <= 4:
		s.run(n, "catalog", "withdraw", title)
		s.knows = s.knows.Decide(mergetest.Withdraw, title, 0)
	case choice <= 6:
		s.run(n, "catalog", "release", title)
		s.knows = s.knows.Decide(mergetest.Open, title, 0)
	case choice == 7 && len(revisions) > 1:
		s.run(n, "catalog", "delete", title, "--old-revisions", "--yes")
		s.bury(title, revisions[:len(revisions)-1])
	default:
		s.run(n, "catalog", "delete", title, "--yes")
		s.bury(title, revisions)
		s.knows = s.knows.Decide(mergetest.Delete, title, 0)
	}
}

func (s *story) run(n *rig.Node, args ...string) string {
	s.Note("%s: wick %s", n.ID, strings.Join(args, " "))
	out, _ := rig.Run(s.t, rig.Binary(s.t), append(args, "--server", n.URL, "--token", s.Token)...)
	return out
}

func (s *story) bury(title string, films []int) {
	for _, number := range films {
		s.knows = s.knows.Decide(mergetest.Bury, title, number)
	}
}

func (s *story) importFilm(n *rig.Node, title string, returns bool) {
	s.films = append(s.films, film{title: title})
	number := len(s.films)
	file := s.WriteFile(fmt.Sprintf("%s-film%d.csv", title, number), fmt.Sprintf("id,duration\n%s,%d\n", title, number))
	s.run(n, "catalog", "import", file, "--replace", "--undelete")
	s.knows = s.knows.Decide(mergetest.Import, title, number)
	if returns && s.knows.Stands(mergetest.Delete, title) && !s.knows.Stands(mergetest.Withdraw, title) {
		s.knows = s.knows.Decide(mergetest.Open, title, 0)
	}
}

func (s *story) issueOrRevoke(n *rig.Node) {
	working, err := n.API.NamedTokens(s.t.Context())
	require.NoError(s.t, err)
	if len(working.Names) > 0 {
		s.run(n, "token", "revoke", working.Names[0])
		s.knows = s.knows.Decide(mergetest.Withdraw, working.Names[0], 0)
		return
	}
	name := fmt.Sprint("token", len(s.tokens))
	s.tokens[name], err = n.API.CreateToken(s.t.Context(), name, api.RoleTitles)
	require.NoError(s.t, err)
	s.Note("created %s", name)
	s.knows = s.knows.Decide(mergetest.Open, name, 0)
}

// revisions lists the films that a node has of a title, the current one last. It is empty if none is current.
func (s *story) revisions(n *rig.Node, id string) (films []int) {
	title, err := n.API.Title(s.t.Context(), id)
	if api.HasStatus(err, http.StatusNotFound) || api.HasStatus(err, http.StatusGone) {
		return nil
	}
	require.NoError(s.t, err)
	for _, number := range title.Revisions {
		revision, err := n.API.Title(s.t.Context(), fmt.Sprintf("%s~%d", id, number))
		if api.HasStatus(err, http.StatusNotFound) { // only a lost ledger had that number
			continue
		}
		require.NoError(s.t, err)
		films = append(films, int(math.Round(revision.Duration)))
	}
	return films
}

// check holds every node against the oracle.
func (s *story) check() {
	s.t.Helper()
	for _, n := range s.Nodes {
		s.checkZones(n)
		s.checkSettings(n)
		s.checkSubjects(n)
		for _, title := range titles {
			s.checkTitle(n, title)
		}
		for _, name := range slices.Sorted(maps.Keys(s.tokens)) {
			_, err := api.New(n.URL, s.tokens[name]).Titles(s.t.Context(), "", 1)
			if s.knows.Closed(name) {
				require.True(s.t, api.HasStatus(err, http.StatusUnauthorized), "%s honours %s, which was revoked: %v", n.ID, name, err)
			}
		}
	}
}

func (s *story) checkTitle(n *rig.Node, title string) {
	s.t.Helper()
	living, actual := s.knows.Films(title), s.revisions(n, title)
	plays := len(actual) > 0 && !s.knows.Closed(title)
	if len(actual) > 0 {
		current := actual[len(actual)-1]
		require.ElementsMatch(s.t, living, actual, "the films of %s at %s", title, n.ID)
		require.Contains(s.t, s.knows.Newest(title), current, "the current film of %s at %s", title, n.ID)
		if plays && s.films[current-1].path == "" {
			s.watch(n, &s.films[current-1])
		}
	} else {
		require.Empty(s.t, living, "%s has lost %s", n.ID, title)
	}
	require.Equal(s.t, plays, n.Get("/titles/"+title+"/master.m3u8").Status == http.StatusOK, "whether %s plays at %s", title, n.ID)

	for i, f := range s.films {
		if f.title != title || f.path == "" {
			continue
		}
		for path, digest := range map[string]string{f.path: f.digest, f.preparedPath(): f.preparedDigest} {
			reply := n.Get(path)
			switch lives := slices.Contains(living, i+1); {
			case !lives || s.knows.Closed(title):
				require.Contains(s.t, []int{http.StatusNotFound, http.StatusGone}, reply.Status, "%s of film %d at %s", path, i+1, n.ID)
			case plays:
				require.Equal(s.t, digest, s.segment(n, path), "%s of film %d at %s", path, i+1, n.ID)
			}
		}
	}
}

// watch follows the playlists to a film's first segment.
func (s *story) watch(n *rig.Node, f *film) {
	at := &url.URL{Path: "/titles/" + f.title + "/master.m3u8"}
	for range 2 {
		lines := strings.Fields(string(n.Get(at.Path).Body))
		first := slices.IndexFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "#") })
		require.GreaterOrEqual(s.t, first, 0, "%s at %s lists nothing", at, n.ID)
		next, err := at.Parse(lines[first])
		require.NoError(s.t, err)
		at = next
	}
	f.path, f.digest = at.Path, s.segment(n, at.Path)
	f.preparedDigest = s.segment(n, f.preparedPath())
}

// segment asks again for as long as the node says so, since it may have to be encoded again.
func (s *story) segment(n *rig.Node, path string) (digest string) {
	var reply rig.Reply
	rig.Await(s.t, n.ID+" answers for "+path, func() bool {
		reply = n.Get(path)
		return reply.Status != http.StatusServiceUnavailable
	})
	require.Equal(s.t, http.StatusOK, reply.Status, "%s at %s", path, n.ID)
	return reply.Digest.String()
}

//go:build linux

package cdn

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/test/rig"
)

// vector is a signed path, and what both checks must say of it.
type vector struct {
	path string
	err  error
	// needsNode says that the rules don't tell the edge enough.
	needsNode bool
}

const (
	revokedToken, tokenInGrace = "00000000000000aa", "00000000000000bb"
	// listedSubjects leaves the earliest of the revoked subjects out of the rules.
	listedSubjects = 2
)

func vectors(now time.Time) (signing.Verifier, []vector) {
	later, unix := now.Add(time.Hour), now.Unix()
	current := signing.Key{ID: "0000000a", Secret: []byte("current")}
	inGrace := signing.Key{ID: "0000000b", Secret: []byte("in grace"), Retires: later}
	namesake := signing.Key{ID: "0000000b", Secret: []byte("under an earlier secret"), Retires: later}
	retired := signing.Key{ID: "0000000c", Secret: []byte("retired"), Retires: now.Add(-time.Hour)}
	verifier := signing.Verifier{
		Keyring:   signing.Keyring{current, inGrace, namesake, retired},
		TokenEnds: map[signing.TokenID]time.Time{revokedToken: time.Unix(0, 0).UTC(), tokenInGrace: later},
		Cutoffs: signing.Cutoffs{}.With([]ledger.Setting{
			signing.Subject("long ago").Revocation(unix - 500), signing.Subject("zoë/1?").Revocation(unix), signing.Subject("bob").Revocation(unix + 60),
		}),
	}
	by := func(key signing.Key, terms signing.Terms, expires time.Time) string {
		return strings.Replace(signing.Keyring{key}.SignWith(terms, "film.2", expires), "/master.m3u8", "~abcdefgh/720p/0.m4s", 1)
	}
	under := func(terms signing.Terms) string { return by(current, terms, later) }
	plain, capped := under(signing.Terms{}), under(signing.Terms{MaxHeight: 720, Subject: "bob", Signed: unix})
	return verifier, []vector{
		{path: plain},
		{path: by(inGrace, signing.Terms{}, later.Add(time.Hour))},
		{path: by(namesake, signing.Terms{}, later)},
		{path: under(signing.Terms{MaxHeight: 720, MinHeight: 480, LowPriority: true, Token: tokenInGrace, Subject: "ann", Signed: unix})},
		{path: under(signing.Terms{Subject: "zoë/1?", Signed: unix})},
		{path: under(signing.Terms{Subject: signing.Subject(strings.Repeat("x", signing.MaxSubjectBytes)), Signed: unix})},
		{path: strings.Replace(plain, "~abcdefgh", "~abcdefgh~cbcs-0123456789", 1)},
		{path: under(signing.Terms{Preview: true}), needsNode: true},
		{path: under(signing.Terms{Subject: "long ago", Signed: unix - 500})},
		{path: under(signing.Terms{Subject: "ann", Signed: unix - 501}), needsNode: true},

		{path: under(signing.Terms{Subject: "long ago", Signed: unix - 501}), err: signing.ErrSubjectRevoked, needsNode: true},
		{path: under(signing.Terms{Subject: "zoë/1?", Signed: unix - 1}), err: signing.ErrSubjectRevoked},
		{path: capped, err: signing.ErrSubjectRevoked},
		{path: under(signing.Terms{Token: revokedToken}), err: signing.ErrRevoked},
		{path: by(current, signing.Terms{}, now), err: signing.ErrExpired},
		{path: by(retired, signing.Terms{}, later), err: signing.ErrUnknownKey, needsNode: true},
		{path: by(signing.Key{ID: "0000000d", Secret: []byte("unknown")}, signing.Terms{}, later), err: signing.ErrUnknownKey, needsNode: true},
		{path: by(signing.Key{ID: current.ID, Secret: []byte("forged")}, signing.Terms{}, later), err: signing.ErrInvalid},
		{path: strings.Replace(plain, "film.2", "film.3", 1), err: signing.ErrInvalid},
		{path: strings.Replace(capped, "-720p", "", 1), err: signing.ErrInvalid},
		{path: strings.Replace(capped, fmt.Sprint("-at", unix), fmt.Sprint("-at", unix+60), 1), err: signing.ErrInvalid},
		{path: under(signing.Terms{Subject: "a\nb", Signed: unix}), err: signing.ErrInvalid, needsNode: true},
		{path: under(signing.Terms{Subject: "\xff", Signed: unix}), err: signing.ErrInvalid, needsNode: true},
		{path: strings.Replace(plain, "v1", "v2", 1), err: signing.ErrInvalid, needsNode: true},
	}
}

// fullCache stands for a CDN that has every shared file and approval, and so gives them to whoever asks. Any other
// request reaches a node's check.
func fullCache(t *testing.T, verifier signing.Verifier, reachedNode *atomic.Bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		prefix, file, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, signing.Root), "/")
		grant, isShared := prefix, strings.HasPrefix(prefix, "edge.")
		if isShared {
			grant = r.Header.Get("X-Wick-Grant")
		}
		if file == "rules" {
			assert.NoError(t, json.NewEncoder(w).Encode(verifier.Rules(time.Now(), listedSubjects)))
			return
		}
		var until time.Time
		if strings.Contains(prefix, grant) {
			reachedNode.Store(true)
			var err error
			_, until, err = verifier.Check(signing.Root+grant+"/"+strings.Replace(file, "approval", "index.m3u8", 1), time.Now())
			if err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
		}
		fmt.Fprintf(w, `{"lines": 720, "title_ends": 0, "url_ends": %d}`, until.Unix())
	}
}

func TestTheEdgeJudgesAGrantAsANodeDoes(t *testing.T) {
	verifier, vectors := vectors(time.Now())
	var reachedNode atomic.Bool
	cache := httptest.NewServer(fullCache(t, verifier, &reachedNode))
	t.Cleanup(cache.Close)
	function := rig.Edge(t, cache.URL, "edge.token", 300)
	ask := func(path string) rig.Reply {
		reachedNode.Store(false)
		reply := rig.Get(t.Context(), function.URL+path)
		require.NoError(t, reply.Err)
		return reply
	}
	rig.Await(t, "the edge has the rules", func() bool { return ask(vectors[0].path).Status == ok && !reachedNode.Load() })

	for _, v := range vectors {
		_, _, err := verifier.Check(v.path, time.Now())
		require.Equal(t, v.err, err, v.path)
		reply := ask(v.path)
		require.Equal(t, v.needsNode, reachedNode.Load(), v.path)
		if v.err == nil {
			require.Equal(t, ok, reply.Status, v.path)
			require.NotContains(t, reply.Header.Get("Cache-Control"), "public")
		} else {
			require.Equal(t, http.StatusForbidden, reply.Status, v.path)
			require.Equal(t, v.err.Error()+"\n", string(reply.Body), v.path)
		}
	}

	// One letter of a grant or of its title's id is added, dropped or replaced.
	random := rand.New(rand.NewPCG(1, 1))
	const letters = "0123456789afprtyABQgw-_.~"
	for range 2000 {
		path := vectors[random.IntN(len(vectors))].path
		at := len(signing.Root) + random.IntN(strings.Index(path, "~")-len(signing.Root))
		letter := random.IntN(len(letters))
		path = path[:at] + letters[letter:letter+random.IntN(2)] + path[at+random.IntN(2):]
		_, _, err := verifier.Check(path, time.Now())
		require.Equal(t, err == nil, ask(path).Status == ok, "%s: %v", path, err)
	}
}

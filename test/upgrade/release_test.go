//go:build linux

// Package upgrade holds today's build to what earlier releases served and stored.
package upgrade

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// served is the SHA-256 of what each path gave.
type served map[string]string

var reference = regexp.MustCompile(`(?m)^([^#\n].*)$|URI="(.*?)"`)

func isOfFilm(at string) bool { return strings.HasPrefix(at, "/titles/film") }

// own fetches a path's own content. While slots seem short, a title's playlist leads to a shorter one instead.
// Only a segment of the film, which has large pictures, may take over 2.5 s and so be refused until it is made.
func own(t *testing.T, n *rig.Node, at string) (reply rig.Reply) {
	rig.Await(t, at+" is served", func() bool {
		reply = n.Get(at)
		if reply.Led {
			time.Sleep(time.Second)
		}
		if !isOfFilm(at) {
			require.LessOrEqual(t, reply.Asks, 1, "%s was refused at first, and took %v", at, reply.Took)
		}
		return !reply.Led
	})
	if strings.Contains(reply.Header.Get("Cache-Control"), "no-cache") { // where a viewer is admitted
		reply.Body = rig.WithoutTicket(reply.Body)
		reply.Digest = media.Sum(reply.Body)
	}
	return reply
}

// crawl fetches a playlist and all that it leads to, as far as keep allows.
func (s served) crawl(t *testing.T, n *rig.Node, at string, keep func(string) bool) {
	var reply rig.Reply
	rig.Await(t, at+" is made", func() bool {
		reply = own(t, n, at)
		// Early releases refuse a slow encode in these words, after which rig.Get does not ask again.
		return !isOfFilm(at) || !strings.Contains(string(reply.Body), "not ready in time")
	})
	require.NoError(t, reply.Err)
	require.Equal(t, http.StatusOK, reply.Status, "%s: %.200s", at, reply.Body)
	s[at] = reply.Digest.String()
	if path.Ext(at) != ".m3u8" {
		return
	}
	for _, match := range reference.FindAllStringSubmatch(string(reply.Body), -1) {
		if next := (&url.URL{Path: at}).ResolveReference(&url.URL{Path: match[1] + match[2]}).Path; keep(next) {
			s.crawl(t, n, next, keep)
		}
	}
}

func everything(string) bool { return true }

func noSegments(at string) bool { return !strings.HasSuffix(at, ".m4s") }

func master(id string) string { return "/titles/" + id + "/master.m3u8" }

// crawlSigned crawls a title under a signed URL.
func (s served) crawlSigned(t *testing.T, n *rig.Node, id string) {
	signed, err := n.API.Sign(t.Context(), api.SignRequest{ID: id})
	require.NoError(t, err)
	s.crawl(t, n, signed.Path, everything)
}

// unchangedOn requires the same bytes for every path from each node.
func (s served) unchangedOn(t *testing.T, nodes ...*rig.Node) {
	t.Helper()
	for _, n := range nodes {
		for at, digest := range s {
			reply := own(t, n, at)
			require.NoError(t, reply.Err)
			require.Equal(t, http.StatusOK, reply.Status, "%s from %s: %.200s", at, n, reply.Body)
			assert.Equal(t, digest, reply.Digest.String(), "%s from %s", at, n)
		}
	}
}

// trackFiles gives the files of a title's tracks, by their paths without the title's id and the tracks' names.
func (s served) trackFiles(id string) served {
	inTrack := regexp.MustCompile(`^/titles/` + id + `(?:~\w+)?/(.+/.+)$`)
	files := served{}
	for at, digest := range s {
		if match := inTrack.FindStringSubmatch(at); match != nil {
			files[match[1]] = digest
		}
	}
	return files
}

// firstSegments leaves out all but the first two segments of each track.
func firstSegments(at string) bool {
	name := path.Base(at)
	return noSegments(at) || name == "0.m4s" || name == "1.m4s"
}

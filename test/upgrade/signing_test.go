//go:build linux

package upgrade

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// newTerms are the flags of "wick sign" that the last release lacks.
var newTerms = [][]string{{"--subject", "ann"}, {"--min-height", "720"}, {"--priority", "low"}}

// sign runs today's command against a node. It gives the path of the URL, or the refusal.
func (l *library) sign(n *rig.Node, flags ...string) (string, error) {
	out, err := today(l.t, n, append([]string{"sign", "signed"}, flags...)...)
	if err != nil {
		return out, err
	}
	signed, err := url.Parse(strings.TrimSpace(out))
	require.NoError(l.t, err)
	return signed.Path, nil
}

// playsOnEveryNode asks for a playlist that the library has saved whole, so that no encode can be late.
func (l *library) playsOnEveryNode(path string) {
	for _, n := range l.Nodes {
		assert.Equal(l.t, http.StatusOK, n.Get(path).Status, "%s on %s", path, n.ID)
	}
}

// signsOnlyWhatEveryNodePlays is for the middle of an upgrade. A term must never be dropped in silence either, since
// nobody could revoke a URL that lost its subject.
func (l *library) signsOnlyWhatEveryNodePlays(left, upgraded *rig.Node) {
	for _, n := range []*rig.Node{left, upgraded} {
		path, err := l.sign(n, "--max-height", "720")
		require.NoError(l.t, err, path)
		l.playsOnEveryNode(path)
		for _, term := range newTerms {
			out, err := l.sign(n, term...)
			require.Error(l.t, err, "%s signed %s", n.ID, out)
			assert.Contains(l.t, out, "start every node with the new program", n.ID)
		}
	}
	out, err := today(l.t, upgraded, "subject", "revoke", "ann")
	require.NoError(l.t, err, out)
	l.signed.unchangedOn(l.t, l.Nodes...)
}

// signsEveryTerm is for the end of an upgrade.
func (l *library) signsEveryTerm(n *rig.Node) {
	for _, term := range newTerms {
		path, err := l.sign(n, term...)
		require.NoError(l.t, err, path)
		l.playsOnEveryNode(path)
	}
}

//go:build linux

package recovery

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/test/rig"
)

// The oracle takes each account's URL for a title that is withdrawn once, and never released.

func subjectName(number int) string { return fmt.Sprint("account", number) }

// signForSubjects must come before the first backup and snapshot, so that those have the key.
func (s *story) signForSubjects() {
	for number := range 6 {
		url := s.run(s.Nodes[0], "sign", "other", "--subject", subjectName(number), "--ttl", "8760h")
		_, path, _ := strings.Cut(strings.TrimSpace(url), s.Nodes[0].URL)
		s.subjectURLs = append(s.subjectURLs, strings.Replace(path, "master", "360p/index", 1))
	}
}

func (s *story) maybeRevokeSubject() {
	if s.subjectRandom.IntN(4) > 0 {
		return
	}
	name := subjectName(s.subjectRandom.IntN(len(s.subjectURLs)))
	s.run(s.Nodes[s.subjectRandom.IntN(len(s.Nodes))], "subject", "revoke", name)
	s.knows = s.knows.Decide(mergetest.Withdraw, name, 0)
}

// checkSubjects requires that just those are refused whose revocation a ledger, a disk or a restored backup has kept.
func (s *story) checkSubjects(n *rig.Node) {
	s.t.Helper()
	for number, path := range s.subjectURLs {
		reply, status := n.Get(path), http.StatusOK
		if s.knows.Closed(subjectName(number)) {
			status = http.StatusForbidden
		}
		if s.lostEverything && reply.Status != http.StatusOK && !strings.Contains(string(reply.Body), "revoked") {
			continue // the key or the title may be gone too
		}
		require.Equal(s.t, status, reply.Status, "%s at %s: %.100s", subjectName(number), n.ID, reply.Body)
	}
}

package roster

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// state is what a change is judged by.
type state struct {
	members           []member.Member
	up                member.Set
	joining, stopping []member.ID // have no vote yet; have leave to stop
	draining, removed []member.ID
	revoked           []member.ID          // are among the removed too
	forced            []member.ID          // have a forced removal that has yet to rotate the signing keys
	unrecorded        map[member.ID]string // have copies with no record, of these titles among others
	bequeathing       []member.ID          // are those of them whose drain moves such copies
}

func refuse(format string, args ...any) Refusal { return Refusal(fmt.Sprintf(format, args...)) }

func unknown(id member.ID) Refusal { return refuse("%s is not a member", id) }

func (s state) has(id member.ID) bool {
	return slices.ContainsFunc(s.members, func(m member.Member) bool { return m.ID == id })
}

// countBut counts the members, other than one, that pass a test.
func (s state) countBut(but member.ID, pass func(member.ID) bool) (n int) {
	for _, m := range s.members {
		if m.ID != but && pass(m.ID) {
			n++
		}
	}
	return n
}

// admit gives a newcomer its id, or finds the member that it is already.
func (s state) admit(newcomer member.Member) (member.Member, Refusal) {
	newcomer, refusal := s.placeInZone(newcomer)
	if refusal != "" {
		return newcomer, refusal
	}
	highest := slices.Max(append([]member.ID{member.None}, s.removed...))
	for _, m := range s.members {
		highest, newcomer.ID = max(highest, m.ID), m.ID
		if m == newcomer {
			return m, ""
		}
		if m.PeerAddr == newcomer.PeerAddr || m.URL == newcomer.URL {
			return m, refuse("%s on host %s has that address already", m.ID, m.Host)
		}
	}
	newcomer.ID = highest + 1
	if len(s.members) >= clusterfile.MaxNodes {
		return newcomer, refuse("a cluster has at most %d nodes", clusterfile.MaxNodes)
	}
	if _, err := clusterfile.ParseMember(clusterfile.Describe(newcomer)); err != nil {
		return newcomer, Refusal(err.Error())
	}
	return newcomer, ""
}

func (s state) mayDrain(id member.ID) Refusal {
	if slices.Contains(s.bequeathing, id) {
		return s.maySpare(id)
	}
	titles, hasSurvivors := s.unrecorded[id]
	if refusal := s.maySpare(id); refusal != "" || !hasSurvivors {
		return refusal
	}
	if titles != "" {
		titles = ", such as " + titles
	}
	return refuse("%s has copies from before a recovery, whose titles are not back%s: restore, import or delete those first, or stop it and remove it by force", id, titles)
}

func (s state) maySpare(id member.ID) Refusal {
	if !s.has(id) {
		return unknown(id)
	}
	keepsCopies := func(other member.ID) bool { return s.up.Has(other) && !slices.Contains(s.draining, other) }
	if s.countBut(id, keepsCopies) < clusterfile.MinNodes {
		return refuse("without %s, fewer than %d live nodes would be left to hold each segment: join another first", id, clusterfile.MinNodes)
	}
	return ""
}

func (s state) mayRemove(id member.ID, copies uint64, force bool) Refusal {
	if !s.has(id) && slices.Contains(s.removed, id) {
		return ""
	}
	may := s.mayDrain
	if force {
		may = s.maySpare
	}
	if refusal := may(id); refusal != "" {
		return refusal
	}
	votes := func(other member.ID) bool { return !slices.Contains(s.joining, other) }
	stays := func(other member.ID) bool {
		return votes(other) && s.up.Has(other) && !slices.Contains(s.stopping, other)
	}
	switch {
	case s.countBut(id, stays) <= s.countBut(id, votes)/2:
		return refuse("without %s, the nodes that are up would be no majority", id)
	case force && s.up.Has(id) && !slices.Contains(s.revoked, id):
		return refuse("%s is up, so its copies can move before it goes: remove it without force", id)
	case !force && copies > 0:
		return refuse("%s still holds %d copies: drain it first", id, copies)
	case !force && slices.Contains(s.bequeathing, id):
		return refuse("%s still holds copies from before a recovery: drain it first", id)
	}
	return ""
}

package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
)

// A ledger that goes back to the middle of a rotation trusts the old secret again. A later backup shows that the
// rotation was finished, so its restore ends that trust. But machines may have gone back with their cluster files,
// and would be shut out, so the members are asked first.
//
// The list of authorities stays, and so "wick status" still asks for a rotation: whoever had the old secret could
// read the signing keys in between.

const (
	authorityPath    = "/v9/authority"
	authorityTimeout = 5 * time.Second
)

func (m *merger) serveAuthorityToPeers() {
	peer.HandleCall(m.Net, authorityPath, func(context.Context, member.ID, struct{}) (string, error) {
		return m.Net.Authority().String(), nil
	})
}

// endOldAuthorities ends those that a backup has ended, unless a member may still run under one.
func (m *merger) endOldAuthorities(ctx context.Context, backup *ledger.Ledger) error {
	hasEnded := func(authority peer.Authority) bool {
		hasSuccessor := slices.ContainsFunc(Successions(backup), func(s peer.Succession) bool { return s.From == authority })
		return hasSuccessor && !slices.Contains(Authorities(backup), authority)
	}
	if !slices.ContainsFunc(Authorities(m.Ledger), hasEnded) {
		return nil
	}
	inUse, isMajority := m.authoritiesInUse(ctx)
	mayEnd := func(authority peer.Authority) bool {
		return isMajority && hasEnded(authority) && !slices.Contains(inUse, authority.String())
	}
	return m.note(ctx, func() (cmd ledger.Command, isNews bool) {
		m.restOn(&cmd, AuthoritiesSetting)
		trusted := Authorities(m.Ledger)
		isNews = slices.ContainsFunc(trusted, mayEnd)
		trusted = slices.DeleteFunc(trusted, mayEnd)
		if len(trusted) == 0 {
			trusted = []peer.Authority{m.Net.Authority()}
		}
		cmd.Settings = []ledger.Setting{jsonSetting(AuthoritiesSetting, trusted)}
		return cmd, isNews
	})
}

// authoritiesInUse names the authority of each member that answers, and reports whether those are a majority.
func (m *merger) authoritiesInUse(ctx context.Context) (names []string, isMajority bool) {
	ctx, cancel := context.WithTimeout(ctx, authorityTimeout)
	defer cancel()
	members := m.Consensus.Members()
	names = make([]string, len(members))
	var calls sync.WaitGroup
	for i, node := range members {
		if node.ID == m.Self {
			names[i] = m.Net.Authority().String()
			continue
		}
		calls.Go(func() { _ = m.callPeer(ctx, node.ID, authorityPath, struct{}{}, &names[i]) }) // a failure leaves the name empty
	}
	calls.Wait()
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	return names, 2*len(names) > len(members)
}

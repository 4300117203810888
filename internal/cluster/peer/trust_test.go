package peer

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var (
	memberRoutes    = []string{"/members", "/workers", "/strangers"}
	workerRoutes    = []string{"/workers", "/strangers"}
	anonymousRoutes = []string{"/strangers"}
	operatorRoutes  = []string{"/api/status"}
)

// guarded is n1, with a route for each role.
type guarded struct {
	*Network
	t      *testing.T
	secret Secret
	at     member.Member
}

func newGuarded(t *testing.T) *guarded {
	g := &guarded{t: t, secret: NewSecret()}
	g.Network = g.start(g.secret.Issue(1))
	g.at = member.Member{ID: 1, PeerAddr: g.Addr()}
	for _, route := range append(operatorRoutes, memberRoutes...) {
		g.Mux().HandleFunc(route, func(http.ResponseWriter, *http.Request) {})
	}
	g.OpenToWorkers("/workers")
	g.OpenToAnyone("/strangers")
	return g
}

func (g *guarded) start(c Credential) *Network {
	n, err := Listen(Config{Credential: c, Listen: "127.0.0.1:0"})
	require.NoError(g.t, err)
	g.t.Cleanup(func() { n.Close() })
	n.SetMembers([]member.Member{g.at})
	return n
}

func (g *guarded) certify(signer *Network, id member.ID, life time.Duration) Credential {
	key := NewKey()
	chain, err := signer.CertifyWorker(Worker{ID: id, Grant: "evening\xff", Expires: time.Now().Add(life)}, publicOf(key))
	require.NoError(g.t, err)
	return Credential{Authority: signer.Authority(), Key: key, Chain: chain}
}

func (g *guarded) worker(signer *Network) *Network {
	return g.start(g.certify(signer, member.NewWorkerID(), time.Hour))
}

func routesThatAnswer(get func(route string) (*http.Response, error)) (open []string) {
	for _, route := range append(operatorRoutes, memberRoutes...) {
		resp, err := get(route)
		if err != nil {
			continue
		}
		resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			open = append(open, route)
		}
	}
	return open
}

func (g *guarded) routesOf(caller *Network) []string {
	return routesThatAnswer(func(route string) (*http.Response, error) {
		return caller.Do(g.t.Context(), 1, http.MethodGet, route, nil)
	})
}

func routesOver(dial func(context.Context) (net.Conn, error)) []string {
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx) },
	}}
	return routesThatAnswer(func(route string) (*http.Response, error) { return client.Get("http://n1" + route) })
}

func TestEachRoleReachesOnlyItsRoutes(t *testing.T) {
	g := newGuarded(t)
	assert.Equal(t, memberRoutes, g.routesOf(g.start(g.secret.Issue(2))))
	assert.Equal(t, workerRoutes, g.routesOf(g.worker(g.Network)))
	assert.Equal(t, operatorRoutes, routesOver(func(ctx context.Context) (net.Conn, error) {
		return DialAsOperator(ctx, g.secret.Issue(member.Operator), g.at)
	}))
	assert.Equal(t, anonymousRoutes, routesOver(func(ctx context.Context) (net.Conn, error) { return DialAnonymously(ctx, g.at, g.Authority()) }))
	assert.Empty(t, routesOver(func(ctx context.Context) (net.Conn, error) {
		return DialAnonymously(ctx, g.at, NewSecret().Authority())
	}))
}

func TestAMembersKeySignsForNoOtherMemberNorTheOperator(t *testing.T) {
	g := newGuarded(t)
	own := g.secret.Issue(2)
	for _, other := range []member.ID{3, member.Operator} {
		key := NewKey()
		claimed := sign(signerTemplate(other.String()), publicOf(key), "n2", own.Key)
		c := Credential{Authority: own.Authority, Key: key, Chain: append([][]byte{claimed.Raw}, own.Chain...)}
		_, err := c.ID()
		require.ErrorContains(t, err, "n2 may not sign for")

		caller := g.start(own)
		caller.changeTrust(func(t *trustState) { t.shown = c.forProcess(other) })
		require.Empty(t, g.routesOf(caller))
	}
}

func TestAMemberAnswersUnderNoOtherHostName(t *testing.T) {
	g := newGuarded(t)
	own := g.secret.Issue(2)
	terms := template("n2")
	terms.DNSNames = []string{"n1"}
	key := NewKey()
	renamed := Credential{Key: key, Chain: append([][]byte{sign(terms, publicOf(key), "n2", own.Key).Raw}, own.Chain...)}
	g.changeTrust(func(t *trustState) { t.shown = renamed.forProcess(member.Operator) })
	_, err := DialAsOperator(t.Context(), g.secret.Issue(member.Operator), g.at)
	require.ErrorContains(t, err, "n2 answers in the place of n1")
}

func TestARemovedNodeAndItsWorkersLoseTheirRights(t *testing.T) {
	g := newGuarded(t)
	leaver := g.start(g.secret.Issue(2))
	worker := g.worker(leaver)
	g.SetMembers([]member.Member{g.at, {ID: 2, PeerAddr: leaver.Addr()}})
	var removed member.Set
	removed.Add(2)
	g.SetTrust(Trust{Removed: removed})
	require.Equal(t, memberRoutes, g.routesOf(leaver), "it is marked, but still a member")
	require.Equal(t, workerRoutes, g.routesOf(worker))

	g.SetMembers([]member.Member{g.at})
	require.Equal(t, anonymousRoutes, g.routesOf(leaver))
	require.Eventually(t, func() bool { return len(g.routesOf(worker)) == 0 }, 20*time.Second, time.Millisecond)
	require.NoError(t, worker.Renew(g.certify(g.Network, worker.self, time.Hour)))
	require.Equal(t, workerRoutes, g.routesOf(worker))

	outcome := make(chan string, 1)
	g.Handle(Raft, func(member.ID, []byte) { outcome <- "delivered" })
	g.HandleRemoved(func(id member.ID) { g.Send(id, Raft, []byte("told")) })
	leaver.Handle(Raft, func(_ member.ID, msg []byte) { outcome <- string(msg) })
	leaver.Send(1, Raft, nil)
	require.Equal(t, "told", <-outcome)
}

func TestARemovedMachineIsToldFromTheOneThatHasItsIDNow(t *testing.T) {
	g := newGuarded(t)
	earlier, later := g.start(g.secret.IssueForJoin(2, "EARLIER")), g.start(g.secret.IssueForJoin(2, "LATER"))
	worker := g.worker(earlier)
	require.Equal(t, "EARLIER", earlier.Join())
	require.Equal(t, memberRoutes, g.routesOf(earlier))
	g.SetTrust(Trust{ReplacedJoins: []string{"EARLIER"}})
	require.Empty(t, g.routesOf(earlier))
	require.Empty(t, g.routesOf(worker))
	require.Equal(t, memberRoutes, g.routesOf(later))
	require.Equal(t, workerRoutes, g.routesOf(g.worker(later)))
}

func TestAWorkerEndsWithItsGrantOrItsTime(t *testing.T) {
	g := newGuarded(t)
	require.Empty(t, g.routesOf(g.start(g.certify(g.Network, member.NewWorkerID(), -time.Minute))))
	worker := g.worker(g.Network)
	g.JudgeGrants(func(grant string) bool { return grant == "evening\xff" })
	require.Equal(t, workerRoutes, g.routesOf(worker))
	g.JudgeGrants(func(string) bool { return false })
	require.Empty(t, g.routesOf(worker))
}

func TestAnotherAuthorityCountsOnlyWhileItIsTrusted(t *testing.T) {
	g := newGuarded(t)
	other := g.start(NewSecret().Issue(2))
	both := Trust{Authorities: []Authority{g.Authority(), other.Authority()}}
	other.SetTrust(both)
	require.Empty(t, g.routesOf(other))
	g.SetTrust(both)
	require.Equal(t, memberRoutes, g.routesOf(other))
	g.SetTrust(Trust{})
	require.Empty(t, g.routesOf(other), "not even on the connection that it had")
}

// Certificates are not secret: the holder of an old secret may have seen new ones in handshakes.
func TestADroppedSecretLetsNobodyInEvenWithACertificateThatWasSeen(t *testing.T) {
	g := newGuarded(t)
	current, dropped := g.secret.Issue(2), NewSecret().Issue(2)
	routesWith := func(shown Credential) []string {
		caller := g.start(current) // it trusts n1, so only n1 can refuse the connection
		caller.changeTrust(func(t *trustState) { t.shown = shown.forProcess(2) })
		return g.routesOf(caller)
	}

	for name, chain := range map[string][][]byte{
		"its own certificate":        dropped.Chain,
		"the one that it saw":        current.Chain,
		"its own, and then that one": slices.Concat(dropped.Chain, current.Chain),
		"that one, and then its own": slices.Concat(current.Chain, dropped.Chain),
	} {
		assert.Empty(t, routesWith(Credential{Key: dropped.Key, Chain: chain}), name)
	}
	assert.Equal(t, memberRoutes, routesWith(current))
}

func TestAWorkerIsHeardOnOpenChannelsAndForgottenWhenItGoes(t *testing.T) {
	g := newGuarded(t)
	worker := g.worker(g.Network)
	g.OpenChannelToWorkers(Uplink)
	for _, ch := range []Channel{Raft, Uplink} {
		g.Handle(ch, func(from member.ID, msg []byte) { g.Send(from, Orders, msg) })
	}
	echoed := make(chan string, 2)
	worker.Handle(Orders, func(_ member.ID, msg []byte) { echoed <- string(msg) })
	worker.Send(1, Raft, []byte("vote"))
	worker.Send(1, Uplink, []byte("report"))
	require.Equal(t, "report", <-echoed)

	require.NoError(t, worker.Close())
	require.Eventually(t, func() bool { return g.linkIfReachable(worker.self) == nil }, 20*time.Second, time.Millisecond)
	g.Send(worker.self, Orders, nil)
	require.Nil(t, g.linkIfReachable(worker.self))
}

func TestAResumedSessionIsJudgedLikeANewOne(t *testing.T) {
	g := newGuarded(t)
	var revoked atomic.Bool
	g.JudgeGrants(func(string) bool { return !revoked.Load() })
	worker := g.worker(g.Network)
	require.Equal(t, workerRoutes, g.routesOf(worker))

	again := func(ctx context.Context) (net.Conn, error) {
		conn, err := worker.open(ctx, 1, member.None, protoHTTP)
		if err != nil {
			return nil, err
		}
		assert.True(t, conn.ConnectionState().DidResume || revoked.Load())
		return newCallConn(conn, 1), nil
	}
	assert.Equal(t, workerRoutes, routesOver(again))
	revoked.Store(true)
	assert.Empty(t, routesOver(again))
}

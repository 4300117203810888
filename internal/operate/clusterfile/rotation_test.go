package clusterfile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

const pingPath = "/ping"

// listenOn runs a node's end of the network on a file, with a ledger that has ended some authorities.
func listenOn(t *testing.T, f *File, id member.ID, ended []peer.Authority) *peer.Network {
	credential, err := f.Credential(id)
	require.NoError(t, err)
	network, err := peer.Listen(peer.Config{Credential: credential, Listen: "127.0.0.1:0", Operator: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	require.NoError(t, err)
	t.Cleanup(func() { network.Close() })
	network.SetTrust(peer.Trust{Ended: ended})
	peer.HandleCall(network, pingPath, func(context.Context, member.ID, struct{}) (struct{}, error) { return struct{}{}, nil })
	return network
}

func addressOf(n *peer.Network) member.Member { return member.Member{ID: n.Self(), PeerAddr: n.Addr()} }

func reaches(t *testing.T, from, to *peer.Network) bool {
	from.SetMembers([]member.Member{addressOf(to)})
	return from.Call(t.Context(), to.Self(), pingPath, struct{}{}, nil) == nil
}

func commands(operator peer.Credential, to *peer.Network) bool {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return peer.DialAsOperator(ctx, operator, addressOf(to))
	}}}
	reply, err := client.Get("http://node" + peer.OperatorRoot)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

// Each node draws its file and what its ledger knows, as after any wipe, rollback or recovery.
func TestAnyMixOfFilesConnectsUntilARotationEndsAndNoOldOneAfterwards(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 5))
			start := func(id member.ID, files []*File, ended []peer.Authority) *peer.Network {
				f := files[random.IntN(len(files))]
				if node, _ := f.Member(id); random.IntN(2) == 0 {
					f = f.ForMachine(node.Host)
				}
				f, _ = saveAndLoad(t, f)
				return listenOn(t, f, id, ended)
			}
			current := []*File{sample(t)} // the files of the secret that is in force
			var ended []peer.Authority
			for range 3 {
				old := current[len(current)-1]
				midway := *old
				midway.Secrets = old.Rotated()
				finished := midway
				finished.Outgoing = nil

				mix := append([]*File{&midway}, current...)
				a, b := start(1, mix, ended[:random.IntN(len(ended)+1)]), start(3, mix, ended[:random.IntN(len(ended)+1)])
				require.True(t, reaches(t, a, b))
				for _, operators := range mix {
					require.True(t, commands(operators.issue(member.Operator), a))
				}

				ended = append(ended, old.Secret.Authority())
				current = []*File{&midway, &finished}
				knowing, empty := start(1, current, ended), start(3, current[1:], nil)
				require.True(t, reaches(t, knowing, empty))
				for _, node := range []*peer.Network{knowing, empty} {
					require.True(t, commands(finished.issue(member.Operator), node))
					for _, leaked := range leakedCredentials(&midway) {
						require.False(t, commands(leaked, node))
					}
				}
			}
		})
	}
}

// leakedCredentials are what the holder of the old secrets can show. Each trusts the new authority, so that
// only the node can refuse.
func leakedCredentials(f *File) (all []peer.Credential) {
	for _, old := range f.Old {
		seen := peer.CrossCertificate{Authority: f.Secret.Authority(), Certificate: old.Secret.CrossSign(f.Secret.Authority()).Certificate}
		own := old.Secret.Issue(member.Operator)
		own.Outgoing = []peer.CrossCertificate{seen}
		successor := peer.NewSecret().Issue(member.Operator)
		successor.Outgoing = []peer.CrossCertificate{old.Secret.CrossSign(successor.Authority), seen}
		all = append(all, own, successor)
	}
	return all
}

func TestTheEndOfARotationClosesOnlyTheOldFilesConnections(t *testing.T) {
	old := sample(t)
	midway := *old
	midway.Secrets = old.Rotated()
	node, stale, current := listenOn(t, &midway, 1, nil), listenOn(t, old, 2, nil), listenOn(t, &midway, 3, nil)
	require.True(t, reaches(t, stale, node))
	require.True(t, reaches(t, current, node))
	node.SetTrust(peer.Trust{Ended: midway.Outgoing})
	require.False(t, reaches(t, stale, node))
	require.True(t, reaches(t, current, node))
}

func TestOnlyAFileInMidRotationIsClosedToEarlierPrograms(t *testing.T) {
	f := sample(t)
	f.Secrets = f.Rotated()
	for _, midway := range []*File{f, f.ForMachine("alpha")} {
		_, text := saveAndLoad(t, midway)
		require.Contains(t, text, `"version": 4`)
	}
	mixedUp := f.ForMachine("alpha")
	mixedUp.Machine.Outgoing[0] = f.Old[0].Secret.CrossSign(peer.NewSecret().Authority())
	require.ErrorContains(t, mixedUp.Validate(), "for another authority")

	f.Outgoing = nil
	for _, finished := range []*File{f, f.ForMachine("alpha")} {
		_, text := saveAndLoad(t, finished)
		require.Contains(t, text, `"version": 3`)
	}
}

func TestTheOperatorIsKnownOverHTTPSOnEitherFileOfARotation(t *testing.T) {
	old := sample(t)
	midway := *old
	midway.Secrets = old.Rotated()
	r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "https://alpha/api/v1/status", nil)
	midway.signAsHolder(r)
	require.True(t, old.ForMachine("alpha").HeldBy(r))
	require.True(t, midway.ForMachine("alpha").HeldBy(r))
	require.False(t, sample(t).HeldBy(r))

	r.Header.Del(holderHeader)
	old.signAsHolder(r)
	require.False(t, midway.ForMachine("alpha").HeldBy(r))
}

package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// keepsAtRandom takes a backup or a disk of the cluster, and gives the function that hands it to another.
func (f *follower) keepsAtRandom(t *testing.T, random *rand.Rand) (handTo func(*follower)) {
	if random.IntN(2) == 0 {
		backup := f.backUp(t)
		return func(to *follower) { to.restores(t, backup) }
	}
	disk := f.takeNote(t)
	return func(to *follower) { to.returnsWith(t, disk) }
}

// judges gives what an origin says of a signed path.
func (f *follower) judges(t *testing.T, path string, at time.Time) (until time.Time, _ error) {
	verifier, err := signing.Follow(f.leader, 1, nil)()
	require.NoError(t, err)
	_, until, err = verifier.Check(path, at)
	return until, err
}

// shopToken is a token for signing, with a URL that it has signed.
type shopToken struct {
	secret, url string
	revoked     bool
}

func (f *follower) newShop(t *testing.T, name string) *shopToken {
	shop := f.withToken(t, name, api.RoleSign)
	signed, err := shop.Sign(t.Context(), api.SignRequest{ID: "film"})
	require.NoError(t, err)
	return &shopToken{secret: shop.Token(), url: signed.Path}
}

// Each recovery goes back to the same early ledger, and then gives the same few names out again.
func TestExactlyTheRevokedTokensAndTheirURLsAreOutAfterAnyMerges(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 6))
			first := newFollower(t)
			first.mustImport(t, oneFilm)
			early := first.newShop(t, "a")
			fork := first.leader.Applied()

			all, cluster := []*shopToken{early}, first
			var sources []func(*follower)
			var live map[string]*shopToken
			for generation := range 3 {
				if generation > 0 {
					sources = append(sources, cluster.keepsAtRandom(t, random))
					cluster = first.recoversAt(t, fork)
				}
				live = map[string]*shopToken{"a": early}
				for range random.IntN(6) {
					name := string(rune('a' + random.IntN(2)))
					if token := live[name]; token != nil {
						require.NoError(t, cluster.client.RevokeToken(t.Context(), name))
						token.revoked, live[name] = true, nil
						continue
					}
					live[name] = cluster.newShop(t, name)
					all = append(all, live[name])
				}
			}
			if random.IntN(2) == 0 { // the last ledger is lost too, and only a disk has its tokens
				disk := cluster.takeNote(t)
				cluster = first.successor(t, fork)
				cluster.returnsWith(t, disk)
				cluster.recovers(t)
			}
			for _, i := range random.Perm(len(sources)) {
				sources[i](cluster)
			}

			for _, token := range all {
				name, _ := tokenName(token.secret)
				require.Equal(t, live[name] == token && !token.revoked, roleOf(cluster.leader, token.secret) != "", name)
				_, err := cluster.judges(t, token.url, time.Now())
				require.Equal(t, token.revoked, errors.Is(err, signing.ErrRevoked), name)
				require.Equal(t, token.revoked, err != nil, err)
			}
		})
	}
}

func TestAURLEndsWithTheTokenThatSignedIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	revoked, other := f.newShop(t, "shop"), f.newShop(t, "other")
	byAdmin, err := f.client.Sign(t.Context(), api.SignRequest{ID: "film"})
	require.NoError(t, err)
	require.Contains(t, byAdmin.Path, "/s/v1.", "as a service signs it with the key")
	require.NoError(t, f.client.RevokeToken(t.Context(), "shop"))

	_, err = f.judges(t, revoked.url, time.Now().Add(-time.Hour)) // no node's clock has a say
	require.ErrorIs(t, err, signing.ErrRevoked)
	for _, path := range []string{other.url, byAdmin.Path, f.newShop(t, "shop").url} {
		_, err = f.judges(t, path, time.Now())
		require.NoError(t, err)
	}
}

func TestAGraceSparesARevokedTokensViewersButNotTheToken(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	shop := f.newShop(t, "shop")
	requireRefusal(t, f.client.RevokeTokenWithGrace(t.Context(), "shop", -time.Hour), http.StatusBadRequest, "grace")
	require.NoError(t, f.client.RevokeTokenWithGrace(t.Context(), "shop", time.Hour))
	require.Empty(t, roleOf(f.leader, shop.secret))

	until, err := f.judges(t, shop.url, time.Now())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(time.Hour), until, time.Minute, "which is how long a cache may keep the reply")
	_, err = f.judges(t, shop.url, until)
	require.ErrorIs(t, err, signing.ErrRevoked)
}

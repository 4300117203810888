package admin

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

func signFor(t *testing.T, client *api.Client, subject string) string {
	signed, err := client.Sign(t.Context(), api.SignRequest{ID: "film", Subject: subject})
	require.NoError(t, err)
	return signed.Path
}

func TestAShopRevokesAnAccountsURLsSoFar(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	shop := f.withToken(t, "shop", api.RoleSign)
	before := f.leader.Applied()
	earlier, other, shared := signFor(t, shop, "zoë@example.com"), signFor(t, shop, "bob"), signFor(t, shop, "")
	require.LessOrEqual(t, f.leader.Applied(), before+1, "signing writes nothing, but for the cluster's first key")

	revoked, err := shop.RevokeSubjects(t.Context(), []string{"zoë@example.com"})
	require.NoError(t, err)
	_, err = f.judges(t, earlier, time.Now())
	require.ErrorIs(t, err, signing.ErrSubjectRevoked)
	later := signFor(t, shop, "zoë@example.com")
	require.Equal(t, map[string]int64{"zoë@example.com": signing.TermsOf(later).Signed}, revoked.Cutoffs)
	for _, path := range []string{other, shared, later} {
		_, err = f.judges(t, path, time.Now())
		require.NoError(t, err)
	}
	require.NotContains(t, f.leader.Settings(ledger.RevokedSubjectPrefix)[0].Name, "example.com")
}

func TestASubjectIsOneShortLineOfText(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	for _, subject := range []string{"a\nb", strings.Repeat("a", signing.MaxSubjectBytes+1)} {
		_, err := f.client.Sign(t.Context(), api.SignRequest{ID: "film", Subject: subject})
		requireRefusal(t, err, http.StatusBadRequest, "bytes of text")
		_, err = f.client.RevokeSubjects(t.Context(), []string{"ann", subject})
		requireRefusal(t, err, http.StatusBadRequest, "bytes of text")
	}
	_, err := f.client.RevokeSubjects(t.Context(), nil)
	requireRefusal(t, err, http.StatusBadRequest, "name from 1 to")
	require.Empty(t, f.leader.Settings(ledger.RevokedSubjectPrefix))
}

// Each recovery goes back to the same early ledger, and so knows nothing of the revocations before it.
func TestRevokedSubjectsStayOutAfterAnyMerges(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			first := newFollower(t)
			first.mustImport(t, oneFilm)
			spared := signFor(t, first.client, "spared")
			fork, cluster := first.leader.Applied(), first

			var sources []func(*follower)
			var ended []string
			for range 3 {
				for range random.IntN(4) {
					subject := fmt.Sprint("account", random.IntN(2))
					ended = append(ended, signFor(t, cluster.client, subject))
					_, err := cluster.client.RevokeSubjects(t.Context(), []string{subject})
					require.NoError(t, err)
				}
				sources = append(sources, cluster.keepsAtRandom(t, random))
				cluster = first.recoversAt(t, fork)
			}
			for _, i := range random.Perm(len(sources)) {
				sources[i](cluster)
			}

			for _, path := range ended {
				_, err := cluster.judges(t, path, time.Now())
				require.ErrorIs(t, err, signing.ErrSubjectRevoked)
			}
			for _, path := range []string{spared, signFor(t, cluster.client, "account0"), signFor(t, cluster.client, "account1")} {
				_, err := cluster.judges(t, path, time.Now())
				require.NoError(t, err)
			}
		})
	}
}

package signing

import (
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/test/seeded"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func derive(purpose string) []byte {
	sum := sha256.Sum256([]byte(purpose))
	return sum[:]
}

// cluster is a ledger and the keyring that follows it.
type cluster struct {
	t      testing.TB
	ledger *ledger.Ledger
	keys   func() (Verifier, error)
}

func newCluster(t testing.TB) cluster {
	l := ledger.OpenMemory()
	return cluster{t, l, Follow(l, 1, derive)}
}

func (c cluster) ring() Keyring {
	verifier, err := c.keys()
	require.NoError(c.t, err)
	return verifier.Keyring
}

func (c cluster) commit(settings []ledger.Setting) {
	_, err := c.ledger.Apply(c.ledger.Applied()+1, 1, ledger.Command{Settings: settings}.Encode())
	require.NoError(c.t, err)
}

func (c cluster) check(path string, now time.Time) error {
	_, _, err := c.ring().Check(path, now)
	return err
}

// The expected path was computed with openssl, by the recipe in docs/viewers/http.md.
func TestFormatIsTheDocumentedOne(t *testing.T) {
	ring := Keyring{{ID: "00c0ffee", Secret: []byte{1, 2, 3, 4}}}
	require.Equal(t, "/s/v1.00c0ffee.1893499200.R1LDDPOuO_Zb1Nez75D3Ew/titles/t1/master.m3u8", ring.Sign("t1", noon))
}

func TestGrantCoversOneTitleUntilItExpires(t *testing.T) {
	c := newCluster(t)
	expires := noon.Add(time.Hour)
	master := c.ring().Sign("t1", expires)

	file, until, err := c.ring().Check(strings.Replace(master, "master.m3u8", "720p/9.m4s", 1), noon)
	require.NoError(t, err)
	require.Equal(t, hls.Segment, file.Kind)
	require.Equal(t, "t1/720p/9", file.Key.String())
	require.True(t, until.Equal(expires))

	require.NoError(t, c.check(master, expires.Add(-time.Nanosecond)))
	require.ErrorIs(t, c.check(master, expires), ErrExpired)
	for _, other := range []string{"/t2/", "/t11/", "/t1/../t2/"} {
		require.ErrorIs(t, c.check(strings.Replace(master, "/t1/", other, 1), noon), ErrInvalid)
	}
	for i := range master {
		changed := []byte(master)
		changed[i] ^= 1
		require.Error(t, c.check(string(changed), noon), "%s", changed)
	}
}

func TestViewersInOneWindowShareAnExpiry(t *testing.T) {
	for after, want := range map[time.Duration]time.Duration{
		0: 6 * time.Hour, time.Millisecond: 7 * time.Hour, 59 * time.Minute: 7 * time.Hour, time.Hour: 7 * time.Hour,
	} {
		require.Equal(t, want, Expiry(noon.Add(after), 6*time.Hour, time.Hour).Sub(noon))
	}
	require.Equal(t, 90*time.Second, Expiry(noon, 90*time.Second, 0).Sub(noon))
}

func TestRotationHonoursOldURLsThroughTheGrace(t *testing.T) {
	c := newCluster(t)
	tomorrow := noon.Add(24 * time.Hour)
	old := c.ring().Sign("t1", tomorrow)
	c.commit(c.ring().Rotate(noon, time.Hour))
	fresh := c.ring().Sign("t1", tomorrow)

	_, until, err := c.ring().Check(old, noon)
	require.NoError(t, err)
	require.True(t, until.Equal(noon.Add(time.Hour)), "caches must not outlast the key")
	require.ErrorIs(t, c.check(old, noon.Add(time.Hour)), ErrUnknownKey)
	require.NoError(t, c.check(fresh, noon.Add(2*time.Hour)))

	// Later rotations bring no key back.
	for hour := range time.Duration(5) {
		now := noon.Add((2 + 2*hour) * time.Hour)
		c.commit(c.ring().Rotate(now, time.Hour))
		require.Len(t, c.ring().Live(now), 3, "the new key, the one before, and the local one")
		require.ErrorIs(t, c.check(old, now), ErrUnknownKey)
	}
}

func TestRevocationSurvivesARotationAtTheSameTime(t *testing.T) {
	c := newCluster(t)
	before := c.ring()
	leaked := before.Sign("t1", noon.Add(time.Hour))
	c.commit(before.Rotate(noon, 0))
	first := c.ring().Sign("t1", noon.Add(time.Hour))
	c.commit(before.Rotate(noon, time.Hour))

	require.ErrorIs(t, c.check(leaked, noon.Add(-time.Minute)), ErrUnknownKey, "even where the clock is slow")
	require.NoError(t, c.check(first, noon))
}

func TestRevokedKeyStaysRevokedWhateverTheClocks(t *testing.T) {
	seeded.Check(t, func(rt *rapid.T) {
		c := newCluster(t)
		clock := rapid.Custom(func(rt *rapid.T) time.Time {
			return noon.Add(time.Duration(rapid.IntRange(-72, 72).Draw(rt, "skew")) * time.Hour)
		})
		var issued, revoked []string
		for range rapid.IntRange(1, 8).Draw(rt, "rotations") {
			issued = append(issued, c.ring().Sign("t1", noon.Add(1000*time.Hour)))
			grace := rapid.SampledFrom([]time.Duration{0, time.Hour, 24 * time.Hour}).Draw(rt, "grace")
			c.commit(c.ring().Rotate(clock.Draw(rt, "rotating"), grace))
			if grace == 0 {
				revoked = issued
			}
			for _, path := range revoked {
				require.ErrorIs(rt, c.check(path, clock.Draw(rt, "checking")), ErrUnknownKey)
			}
		}
	})
}

func TestFastClockEndsNoEarlierGrace(t *testing.T) {
	c := newCluster(t)
	c.commit(c.ring().Rotate(noon, time.Hour))
	path := c.ring().Sign("t1", noon.Add(time.Hour))
	c.commit(c.ring().Rotate(noon, time.Hour))
	c.commit(c.ring().Rotate(noon.Add(48*time.Hour), time.Hour))
	require.NoError(t, c.check(path, noon))
}

// The first release deleted the rotations whose keys had retired, and with them what they revoked.
func TestKeyWhoseSuccessorWasDeletedIsRevoked(t *testing.T) {
	c := newCluster(t)
	leaked := c.ring().Sign("t1", noon.Add(time.Hour))
	revocation := c.ring().Rotate(noon, 0)
	c.commit(revocation)
	c.commit(c.ring().Rotate(noon, time.Hour))
	c.commit([]ledger.Setting{{Name: revocation[0].Name}})
	require.ErrorIs(t, c.check(leaked, noon), ErrUnknownKey)
}

func TestLocalKeyWorksOnOneNodeUntilARotation(t *testing.T) {
	c := newCluster(t)
	own, others := Keyring{c.ring().Local(1)}.Sign("t1", noon.Add(time.Hour)), Keyring{c.ring().Local(2)}.Sign("t1", noon.Add(time.Hour))
	require.NoError(t, c.check(own, noon))
	require.ErrorIs(t, c.check(others, noon), ErrInvalid)
	c.commit(c.ring().Rotate(noon, 0))
	require.ErrorIs(t, c.check(own, noon), ErrInvalid)
}

func TestUnreadableSettingAdmitsNobody(t *testing.T) {
	c := newCluster(t)
	c.commit([]ledger.Setting{{Name: SettingPrefix + "0000000a", Value: []byte(`{"version":2}`)}})
	_, err := c.keys()
	require.ErrorContains(t, err, "signing/0000000a")
}

func TestTheEarliestRevocationOfATokenEndsItsURLs(t *testing.T) {
	const id TokenID = "0123456789abcdef"
	c := newCluster(t)
	terms := Terms{Preview: true, MaxHeight: 720, Token: id}
	path := c.ring().SignWith(terms, "t1", noon.Add(6*time.Hour))
	require.Equal(t, terms, TermsOf(path))
	require.ErrorIs(t, c.check(strings.Replace(path, "-by"+string(id), "", 1), noon), ErrInvalid)

	for _, step := range []struct{ grace, lasts time.Duration }{{9 * time.Hour, 6 * time.Hour}, {time.Hour, time.Hour}, {2 * time.Hour, time.Hour}} {
		c.commit([]ledger.Setting{RevokeToken(id, noon, step.grace)})
		verifier, err := c.keys()
		require.NoError(t, err)
		_, until, err := verifier.Check(path, noon)
		require.NoError(t, err)
		require.Equal(t, step.lasts, until.Sub(noon))
	}
}

func FuzzOnlySignedPrefixesPass(f *testing.F) {
	ring := newCluster(f).ring()
	signed := ring.Sign("t1", noon.Add(time.Hour))
	f.Add(signed)
	f.Add(strings.Replace(signed, ".18", ".018", 1))
	f.Add(strings.Replace(signed, "v1", "v1-720p-by0123456789abcdef", 1))
	f.Add("/s/v1.00000000.-1./titles/t1/360p/0.m4s")
	f.Fuzz(func(t *testing.T, path string) {
		if _, _, err := ring.Check(path, noon); err == nil {
			require.True(t, strings.HasPrefix(path, strings.TrimSuffix(signed, "master.m3u8")))
		}
	})
}

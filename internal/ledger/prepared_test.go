package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestEachFormOfARungHasRecordsOfItsOwn(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		random, segments := rand.New(rand.NewPCG(1, 2)), f.filmTitle().Plan.Segments()
		saved := map[media.Key]bool{}
		for range 40 {
			key := film(random.Uint32N(segments))
			key.Rendition = media.Ladder[random.IntN(media.Tiers)].In(media.Form(random.IntN(3)))
			if !saved[key] {
				require.Equal(t, []Verdict{Accepted}, f.claim(claim(key, key.String(), 1, 2)), key)
			}
			saved[key] = true
		}
		for _, l := range []fixture{f, f.copied()} {
			for n := range 3 * media.Tiers {
				first := film(0)
				first.Rendition = media.Ladder[n%media.Tiers].In(media.Form(n / media.Tiers))
				marks, err := l.Saved(first, segments)
				require.NoError(t, err)
				records, err := l.TrackRecords(first, segments)
				require.NoError(t, err)
				for index := range segments {
					key := first.At(index)
					require.Equal(t, saved[key], marks[index], key)
					require.Equal(t, saved[key], records[index].Digest == media.Sum([]byte(key.String())), key)
				}
			}
		}
		absent := film(0)
		absent.Rendition = media.R240.In(media.AV1)
		require.Equal(t, []Verdict{Unknown}, f.claim(claim(absent, "body", 1, 2)))
	})
}

// The last release would call such a segment unknown, and its ledger would then differ from the others.
func TestPreparedSegmentsAreRecordedOnlyAfterAnUpgrade(t *testing.T) {
	key := film(0)
	for form, want := range map[media.Form]member.Version{media.Quick: member.Previous, media.SlowH264: member.Newest} {
		key.Rendition = key.Rendition.In(form)
		require.Equal(t, want, Command{Claims: []Claim{{Key: key}}}.needs())
		require.Equal(t, want, Command{Adopt: []Adoption{{Key: key}}}.needs())
	}
}

func TestExtraCopiesHideNoEviction(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		key := film(0)
		key.Rendition = key.Rendition.In(media.SlowH264)
		stays, leaves := claim(key, "stays", 1, 2, 3, 4), claim(key.At(1), "leaves", 1, 2, 3)
		f.claim(stays, leaves)
		f.run(Command{Evict: []Eviction{{Key: leaves.Key, Digest: leaves.Digest, From: []member.ID{1, 2, 3}}}})
		for _, l := range []fixture{f, f.copied()} {
			require.Equal(t, []uint64{2, 1, 4}, []uint64{l.Records(), l.Evicted(), l.Copies()})
		}
	})
}

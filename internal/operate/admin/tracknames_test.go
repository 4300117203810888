package admin

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

// deliverAgain stages the film's video from another folder. That makes a revision if the profile has changed.
func (f *follower) deliverAgain(t *testing.T, folder string) {
	f.importWith(t, api.Catalog{Stage: true}, "id,source\nfilm,"+folder+"/film.mp4\n")
}

func (f *follower) liveFilm(t *testing.T) *media.Title {
	described := f.mustTitle(t, "film")
	number := described.Revision
	if described.Staged {
		number = described.LiveRevision
	}
	live, _, err := f.leader.Title(media.TitleID("film").At(number))
	require.NoError(t, err)
	return live
}

func TestEveryLiveTrackLeadsToTheLiveLadderAndFiles(t *testing.T) {
	ladders := []string{"240,720", "240,720,1080", "144,720,1080:3M", "360,720:2M"}
	for seed := range uint64(8) {
		f, random := newFollower(t), rand.New(rand.NewPCG(seed, 0))
		f.setProfile(t, ladders[0])
		f.mustImport(t, profiledFilm)
		for step := range 12 {
			staged := f.mustTitle(t, "film").Staged
			switch choice := random.IntN(6); {
			case choice == 0 && staged:
				require.NoError(t, f.client.Promote(t.Context(), theFilm))
			case choice == 1:
				f.addSubtitles(t, fmt.Sprintf("/library/%d.srt", step), "de")
			case choice == 2:
				f.setProfile(t, ladders[random.IntN(len(ladders))])
				f.importWith(t, api.Catalog{Replace: true}, "id,source\nfilm,"+f.mustTitle(t, "film").Source+"\n")
			default:
				f.setProfile(t, ladders[random.IntN(len(ladders))])
				f.deliverAgain(t, fmt.Sprint("delivery", step))
			}
			requireTracksLeadTo(t, f.leader, f.liveFilm(t), fmt.Sprint("seed ", seed, ", step ", step))
		}
	}
}

func requireTracksLeadTo(t *testing.T, l *ledger.Ledger, live *media.Title, when string) {
	for _, listed := range live.Plan.Tracks() {
		key := live.Key(listed.Rendition, 0)
		track, _, err := l.Title(key.Title)
		require.NoError(t, err)
		require.False(t, track.Staged, when)
		require.Equal(t, live.Plan.OfFile(listed.File).Source, track.Plan.Source, when)
		require.Equal(t, live.Plan.Ladder(), track.Plan.Ladder(), when)
		require.Equal(t, live.Plan.Cheapest(), track.Plan.Cheapest(), when)
		require.Equal(t, slices.Collect(live.Plan.InEachRung(key)), slices.Collect(track.Plan.InEachRung(key)), when)
	}
}

func TestACapIsCheckedAgainstTheLadderThatItsURLPlays(t *testing.T) {
	f := newFollower(t)
	f.handler.Variant = offertest.Encoder{}.Variant
	f.setProfile(t, "240,720")
	f.mustImport(t, profiledFilm)
	f.setProfile(t, "720")
	f.deliverAgain(t, "second")

	_, err := f.client.Sign(t.Context(), api.SignRequest{ID: "film", MaxHeight: 360})
	require.NoError(t, err)
	_, err = f.client.Sign(t.Context(), api.SignRequest{ID: "film", MaxHeight: 360, Preview: true})
	requireRefusal(t, err, http.StatusBadRequest, "nothing would play")
}

func TestAFaultOfALiveTrackIsTheLiveRevisionsWhateverIsStaged(t *testing.T) {
	f := newFollower(t)
	f.setProfile(t, "240,720")
	f.mustImport(t, profiledFilm)
	const emptyFault = "\xa0"
	fault := ledger.Setting{Name: "broken/" + f.trackNames(t)["720p"], Value: []byte(emptyFault)}
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{fault}})
	require.NoError(t, err)
	broken := func() (ids []string) {
		for _, title := range f.handler.monitor.broken() {
			ids = append(ids, title.ID)
		}
		return ids
	}

	f.setProfile(t, "360,720")
	f.deliverAgain(t, "second")
	assert.Equal(t, theFilm, broken())
	f.stage(t, "corrected")
	assert.Equal(t, theFilm, broken())
}

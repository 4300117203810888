package media_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
)

func standIn(id media.TitleID, length time.Duration, change func(*media.Plan)) *media.Title {
	title := &media.Title{ID: id, Plan: media.StandInPlan(length, media.StandIn{Burn: 1, BytesScale: 1})}
	title.Plan.Named = true
	if change != nil {
		change(&title.Plan)
	}
	return title
}

func TestANameFollowsTheBytesAndNothingElse(t *testing.T) {
	name := func(title *media.Title) media.TitleID { return title.Key(media.R720, 0).Title }
	plain := standIn("film", time.Minute, nil)
	assert.True(t, name(plain).Hashed())
	assert.Equal(t, media.TitleID("film"), name(plain).Base())
	assert.Zero(t, name(plain).Revision())

	for why, same := range map[string]*media.Title{
		"another number": standIn("film~7", time.Minute, nil),
		"another burn":   standIn("film", time.Minute, func(p *media.Plan) { p.StandIn.Burn = 0 }),
	} {
		assert.Equal(t, name(plain), name(same), why)
		assert.Equal(t, plain.Content(), same.Content(), why)
	}
	for why, other := range map[string]*media.Title{
		"another length": standIn("film", time.Minute+time.Second, nil),
		"another size":   standIn("film", time.Minute, func(p *media.Plan) { p.StandIn.BytesScale = 0.5 }),
		"another build":  standIn("film", time.Minute, func(p *media.Plan) { p.Build = "stand-in/2" }),
		"a salt":         standIn("film", time.Minute, func(p *media.Plan) { p.Salt = "x" }),
	} {
		assert.NotEqual(t, name(plain), name(other), why)
		assert.NotEqual(t, plain.Content(), other.Content(), why)
	}
}

func TestAnOlderRevisionsTracksKeepItsID(t *testing.T) {
	old := standIn("film~2", time.Minute, func(p *media.Plan) { p.Named = false })
	assert.Equal(t, media.Key{Title: "film~2", Rendition: media.R480, Index: 3}, old.Key(media.R480, 3))
	assert.Equal(t, []media.TitleID{"film~2"}, old.Names())
	assert.False(t, old.ID.Hashed())
}

func TestALadderOfAnyLengthIsCutByTiers(t *testing.T) {
	var plan media.Plan
	for _, r := range []media.Rendition{media.R240, media.R540, media.R720, media.R1080, media.R2160} {
		plan.Listed = append(plan.Listed, media.Track{Rendition: r, Price: r.Price()})
	}
	assert.NoError(t, plan.CheckTracks())
	for tier, want := range []media.Rendition{media.R240, media.R240, media.R720, media.R2160} {
		assert.Equal(t, want, plan.RungFor(tier))
	}
	plan.Listed = plan.Listed[3:]
	assert.Equal(t, media.R1080, plan.RungFor(0), "a viewer always gets the lowest rung")
}

// Names are in URLs that caches keep for a year. If this fails, undo the change.
func TestNamesNeverChange(t *testing.T) {
	title := standIn("film", time.Minute, nil)
	track := media.Track{Rendition: media.R720, Inputs: "inputs"}
	names := []media.TitleID{title.Names()[0], title.Content(), title.NewName(&track, ""), title.NewName(&track, "salt")}
	assert.Equal(t, []media.TitleID{"film~ldwhogbgmolb4ear", "film~goqdkt2xan7al4kb", "film~uftw7i7iggr4pbl5", "film~acbtqkd4ddnsi7pv"}, names)
}

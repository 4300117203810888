package media_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

func TestEveryValidRenditionHasOneName(t *testing.T) {
	prepared := 0
	for n := range math.MaxUint8 + 1 {
		r := media.Rendition(n)
		got, err := media.ParseRendition(r.String())
		if isRead := err == nil && got == r; isRead != r.Valid() {
			t.Errorf("rendition %d is written %q, and read as %d (%v)", n, r, got, err)
		}
		if r.Valid() && r.IsPrepared() {
			prepared++
		}
	}
	if want := len(media.PreparedForms) * (media.MaxRungs - 2); prepared != want {
		t.Errorf("%d renditions are prepared, want %d", prepared, want)
	}
	for _, name := range []string{"720p-", "720p-quick", "720p-H264", "lite-h264", "source-av1", "audio1-h264", "720p-h264-av1"} {
		if r, err := media.ParseRendition(name); err == nil {
			t.Errorf("%q is read as %s", name, r)
		}
	}
}

// Keys on disks and in backups hold these numbers.
func TestPreparedRenditionsKeepTheirNumbers(t *testing.T) {
	for name, want := range map[string]media.Rendition{"360p-h264": 16, "2160p-h264": 24, "720p-av1": 34} {
		if got, _ := media.ParseRendition(name); got != want {
			t.Errorf("%s is %d, want %d", name, got, want)
		}
	}
}

func TestAPreparedLadderFollowsTheQuickOne(t *testing.T) {
	prices := media.PriceList{Video: [media.Tiers]time.Duration{1, 2, 3, 4}, Lite: 1, Audio: 1}
	title := media.Title{ID: "film", Plan: media.StandInPlan(time.Minute, media.StandIn{Prices: prices})}
	title.Plan.Named, title.Plan.Cues = true, []uint32{21 * 30}
	plan, before := &title.Plan, title.Content()
	for _, form := range media.PreparedForms {
		var keys []media.Key
		for i, rung := range plan.LadderIn(form) {
			quick, key := plan.Ladder()[i], title.Key(rung.Rendition, 4)
			if key.Title != title.NameOf(&quick) || rung.Rendition.Quick() != quick.Rendition || rung.InRecipe() != quick.InRecipe() {
				t.Errorf("%s does not follow %s", key, quick.Rendition)
			}
			if *plan.Track(rung.Rendition) != rung || rung.Price <= quick.Price {
				t.Errorf("%s is found as %+v", key, plan.Track(rung.Rendition))
			}
			for index := range plan.Segments() {
				if plan.Parts(key.At(index)) != 1 || plan.Part(key.At(index), 0) != plan.Segment(index) {
					t.Errorf("%s is not one part", key.At(index))
				}
			}
			keys = append(keys, key)
		}
		if got := slices.Collect(plan.InEachRung(keys[0])); len(keys) != media.Tiers || !slices.Equal(got, keys) {
			t.Errorf("each rung of %s: got %v, want %v", form, got, keys)
		}
	}
	if title.Content() != before || plan.Track(media.RLite.In(media.AV1)) != nil || plan.Track(media.R240.In(media.AV1)) != nil {
		t.Error("the revision has changed, or prepares a rung that is not in its ladder")
	}
	plan.Listed[media.Tiers-1].Copied = true
	if plan.LadderIn(media.SlowH264) != nil {
		t.Error("a ladder with a copied rung is prepared")
	}
}

func FuzzParseForms(f *testing.F) {
	for _, seed := range []string{"h264", "AV1, h264", "none", "", "h264,none"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		set, err := media.ParseForms(text)
		if err != nil {
			return
		}
		if again, err := media.ParseForms(set.String()); err != nil || again != set {
			t.Errorf("%q is written as %q, which reads as %q (%v)", text, set, again, err)
		}
	})
}

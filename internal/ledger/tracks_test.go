package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// named is a revision with one rung of a master, and a track of subtitles from each of some files.
func named(id media.TitleID, master string, subtitles ...string) *media.Title {
	t := &media.Title{ID: id, Plan: media.StandInPlan(time.Minute, media.StandIn{})}
	p := &t.Plan
	p.Named, p.StandIn, p.Build, p.Source = true, nil, "real/1", &media.Source{Location: master, Recipe: []byte(master)}
	p.Listed = []media.Track{{Rendition: media.R720, Price: time.Second, Inputs: master}}
	for n, file := range subtitles {
		p.Files = append(p.Files, media.File{Build: "real/2", Source: media.Source{Location: file, Recipe: []byte(file)}})
		p.Listed = append(p.Listed, media.Track{Rendition: media.Subtitles.Track(n), Price: time.Second, Inputs: file, File: uint8(n + 1), Nth: 1})
	}
	for i := range p.Listed {
		p.Listed[i].ID = t.NewName(&p.Listed[i], "")
	}
	return t
}

func (f fixture) add(revisions ...*media.Title) {
	for _, revision := range revisions {
		require.Empty(f.t, f.run(Command{Titles: []media.Title{*revision}}).Refused)
	}
}

func (f fixture) saved(key media.Key) bool {
	_, saved, err := f.Record(key)
	require.NoError(f.t, err)
	return saved
}

func (f fixture) find(id media.TitleID) *media.Title {
	found, _, err := f.Title(id)
	require.NoError(f.t, err)
	return found
}

func TestANameLeadsToThePlanOfItsOwnFile(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		revision := named("a", "/a.mp4", "/de.srt")
		f.add(revision)
		text := revision.Key(media.Subtitles.Track(0), 0)
		track := f.find(text.Title)
		assert.Equal(t, []any{text.Title, "real/2", "/de.srt", 1}, []any{track.ID, track.Plan.Build, track.Plan.Source.Location, len(track.Plan.Listed)})
		assert.Equal(t, revision.ID, f.find(revision.Content()).ID)

		byNumber, otherTrack := media.Key{Title: "a", Rendition: media.R720}, media.Key{Title: text.Title, Rendition: media.R720}
		assert.Equal(t, []Verdict{Accepted, Unknown, Unknown}, f.claim(claim(text, "x", 1, 2), claim(byNumber, "x", 1, 2), claim(otherTrack, "x", 1, 2)))
	})
}

func TestATrackIsErasedOnlyWithTheLastRevisionThatListsIt(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		first, second := named("a", "/a.mp4", "/de.srt"), named("a~2", "/a.mp4")
		video, text := first.Key(media.R720, 0), first.Key(media.Subtitles.Track(0), 0)
		f.add(first)
		f.claim(claim(video, "video", 1, 2), claim(text, "text", 1, 2))
		f.add(second)
		require.Equal(t, []Verdict{Conflict}, f.claim(claim(video, "other", 1, 2)), "the new revision has the old record")

		f.run(Command{Delete: []Deletion{{ID: "a"}}})
		assert.Equal(t, []bool{true, false}, []bool{f.saved(video), f.saved(text)})
		assert.Equal(t, []bool{false, true}, []bool{f.Deleted(video.Title), f.Deleted(text.Title)})
		assert.Nil(t, f.find(text.Title))

		back := named("a~3", "/a.mp4", "/de.srt")
		require.Contains(t, f.run(Command{Titles: []media.Title{*back}}).Refused, "deleted a moment ago")
		f.run(Command{Erase: f.Erasing()})
		require.EqualValues(t, 1, f.Records())
		f.add(back) // as a merge may
		require.Equal(t, []Verdict{Accepted}, f.claim(claim(text, "text", 1, 2)))

		f.run(Command{Delete: []Deletion{{ID: "a", Whole: true}}})
		f.run(Command{Erase: f.Erasing()})
		assert.Zero(t, f.Records())
		assert.EqualValues(t, 3, f.Deletions(), "which counts revisions")
	})
}

func TestAFileMovesInEveryRevisionThatHasIt(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		first := named("a", "/a.mp4", "/de.srt")
		f.add(first, named("a~2", "/b.mp4", "/de.srt"))
		name := first.Key(media.Subtitles.Track(0), 0).Title
		f.find(name) // which the cache now has
		moved := f.run(Command{Relocate: []Relocation{{ID: name, From: &first.Plan.Files[0].Source, To: media.Source{Location: "/new/de.srt"}}}})
		require.Equal(t, []Verdict{Accepted}, moved.Relocated)
		want := media.Source{Location: "/new/de.srt", Recipe: []byte("/de.srt")}
		assert.Equal(t, []media.Source{want, want, want}, []media.Source{f.find("a").Plan.Files[0].Source, f.find("a~2").Plan.Files[0].Source, *f.find(name).Plan.Source})
		assert.Equal(t, "/a.mp4", f.find("a").Plan.Source.Location)
	})
}

func TestOnlyATitleThatIsDeletedWholeHasOrphans(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		lost := named("a", "/lost.mp4").Names()
		f.add(named("a", "/a.mp4"))
		f.run(Command{Orphans: lost})
		require.False(t, f.Deleted(lost[0]), "a backup may yet bring its revision")
		f.run(Command{Delete: []Deletion{{ID: "a", Whole: true}}})
		f.run(Command{Orphans: lost})
		require.True(t, f.Deleted(lost[0]))
	})
}

func TestATrackHasItsOwnTitlesNameAndAFileThatIsThere(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		foreign, fileless := named("a", "/a.mp4"), named("a", "/a.mp4", "/de.srt")
		foreign.Plan.Listed[0].ID, fileless.Plan.Files = "film", nil
		assert.Contains(t, f.run(Command{Titles: []media.Title{*foreign}}).Refused, "another title's name")
		assert.Contains(t, f.run(Command{Titles: []media.Title{*fileless}}).Refused, "no file")
	})
}

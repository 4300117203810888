package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

func playOn(key media.Key, buffer time.Duration) wire.Ask {
	return wire.Ask{Key: key, Need: wire.Segment, Start: wire.Continues, Due: buffer}
}

// hitBefore is a warm request for the segment before an unsaved one.
func hitBefore(key media.Key) wire.Ask {
	return wire.Ask{Key: key.At(key.Index - 1), Start: wire.Continues, Due: 20 * time.Second, Ahead: 1}
}

// onlyFirstWorker is a rig of two workers, of which the second has yet to report.
func onlyFirstWorker(t *testing.T, slots int) *rig {
	r := newTerm(t, 2, slots)
	r.silent.Add(2)
	r.pass(time.Second)
	return r
}

func lowRung(index uint32) media.Key {
	return media.Key{Title: "film-long-gops", Rendition: media.R360, Index: index}
}

func TestARunFollowsTheSecondPartOfASharedStart(t *testing.T) {
	r, k := newRig(t, 2, 8), key("film-long-gops", 20)
	r.ask(1, need(k))
	require.Len(t, r.widths, 2, "the start is shared")
	lead := r.holders(k)[0]
	r.finish(lead, k, "bytes")
	r.ask(1, hitBefore(k.At(21)))
	require.Equal(t, []member.ID{3 - lead}, r.holders(k.At(21)))
}

func TestARunWaitsForItsWorkerUnlessThatFallsSilent(t *testing.T) {
	for _, fallsSilent := range []bool{false, true} {
		r := onlyFirstWorker(t, 2)
		r.ask(1, hitBefore(lowRung(20)))
		r.finish(1, lowRung(20), "bytes")
		r.ask(1, hitBefore(key("a", 5)), hitBefore(key("b", 5)))
		r.silent = nil
		r.report()
		r.ask(1, hitBefore(lowRung(21)))
		require.Empty(t, r.holders(lowRung(21)), "though the other worker is idle")

		next := member.ID(1)
		if fallsSilent {
			r.silent.Add(1)
			next = 2
		} else {
			r.finish(1, key("a", 5), "bytes")
		}
		r.pass(time.Second)
		require.Equal(t, []member.ID{next}, r.holders(lowRung(21)))
	}
}

func TestAnOverbookedWorkerShedsRunsUntilItCanKeepUp(t *testing.T) {
	const viewers = 12 // each books half a slot
	r := onlyFirstWorker(t, 4)
	var runs []int // on the first worker
	for index := range uint32(4) {
		runs = append(runs, 0)
		for v := range viewers {
			k := key(fmt.Sprint("film", v), 1+index)
			r.ask(1, hitBefore(k))
			worker := r.holders(k)[0]
			r.finish(worker, k, "bytes")
			if worker == 1 {
				runs[index]++
			}
		}
		r.silent = nil
		r.pass(time.Second)
	}
	require.Equal(t, []int{viewers, 7, 7, 7}, runs)
}

func TestPrewarmMakesShortRunsOfAllRungsTogether(t *testing.T) {
	r := newRig(t, 4, 8)
	var keys []media.Key
	for index := uint32(4); index < 12; index++ {
		keys = append(keys, lowRung(index), key("film-long-gops", index))
	}
	r.prewarm(media.Prewarm, keys)
	r.step()
	require.Len(t, r.grants, 4, "two runs begin")
	worker := r.holders(lowRung(4))
	require.NotEqual(t, worker, r.holders(lowRung(8)))

	r.finish(worker[0], lowRung(4), "bytes")
	require.Empty(t, r.holders(lowRung(5)), "it would be decoded apart from the other rung")
	r.finish(worker[0], key("film-long-gops", 4), "bytes")
	require.Equal(t, worker, r.holders(lowRung(5)))
	require.Equal(t, worker, r.holders(key("film-long-gops", 5)))
}

func TestARunThatIsAheadOfItsViewerTakesOneSlotUntilItIsAskedFor(t *testing.T) {
	r := newRig(t, 1, 8)
	oneSlot := func() bool { return r.grants[len(r.grants)-1].Message.OneSlot }
	r.ask(1, playOn(lowRung(20), 20*time.Second))
	r.finish(1, lowRung(20), "bytes")
	r.ask(1, hitBefore(lowRung(21)))
	require.False(t, oneSlot(), "its viewer had to wait for the last segment")
	r.finish(1, lowRung(21), "bytes")
	r.ask(1, hitBefore(lowRung(22)))
	require.True(t, oneSlot())
	r.ask(1, playOn(lowRung(22), 20*time.Second))
	require.False(t, oneSlot())
}

func TestAudioIsMadeBesideItsVideo(t *testing.T) {
	r, video := newRig(t, 4, 2), key("film-dubbed", 20)
	audio := media.Key{Title: video.Title, Rendition: media.Audio.Track(0), Index: 22}
	r.ask(1, hitBefore(video))
	r.ask(1, hitBefore(audio))
	require.Equal(t, r.holders(video), r.holders(audio))
}

func TestAudioIsMadeAheadOneSegmentAtATime(t *testing.T) {
	r, audio := newRig(t, 1, 8), media.Key{Title: "film-dubbed", Rendition: media.Audio.Track(0), Index: 21}
	hit := hitBefore(audio)
	hit.Ahead = 0xff
	r.ask(1, hit)
	require.Len(t, r.grants, 1)
	r.finish(1, audio, "bytes")
	require.Len(t, r.grants, 2)
}

func TestStartsOfAudioAreSpreadOverTheWorkers(t *testing.T) {
	r := newRig(t, 4, 4)
	for index := range uint32(4) {
		r.ask(1, need(media.Key{Title: "film-dubbed", Rendition: media.Audio.Track(0), Index: 10 * index}))
	}
	for _, held := range r.held[1:] {
		require.Len(t, held, 1)
	}
}

func TestASaveThatWaitsForAHostHoldsNeitherSlotsNorItsDecoder(t *testing.T) {
	for _, title := range []string{"t", "film-long-gops"} {
		r := newRig(t, 1, 2)
		for index := range uint32(8) {
			r.ask(1, wire.Ask{Key: key(title, 1+index), Need: wire.Segment, Start: wire.Continues, Due: 8 * time.Second})
		}
		r.pass(200 * time.Millisecond)
		require.Less(t, len(r.held[1]), 8, title)

		r.slowHost = true
		r.pass(400 * time.Millisecond)
		require.Len(t, r.held[1], 8, title)
	}
}

// Package estimate sizes a cluster for a catalogue and an audience, before there is a cluster.
//
// It measures what a segment of the user's own masters costs. It then draws the viewers of package bench for a first
// evening, on which nothing is saved, and counts the segments that they are the first to ask for at the peak.
// For a later evening, it leaves out those of the titles that are saved by then.
package estimate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	// The audience grows for rise, and its peak is the following two minutes.
	rise = 20 * time.Minute
	peak = 2 * time.Minute
	// A small audience is drawn again and again, until so many viewers have been drawn.
	enoughViewers = 4000
	mostEvenings  = 100

	// overhead allows for the lead-in of starts and seeks, and for lookahead that nobody fetches.
	overhead = 1.1
	// switching allows for players that change their rung. It is fitted to a real run: see journal/capacity.md.
	switching = 1.35
	// fullAt is the share of the slots above which wick shortens ladders.
	fullAt = 0.85

	leastNodes = 3
	copies     = 2
)

// Evening is the audience that an estimate assumes, without its number of viewers.
func Evening() bench.Config {
	c := bench.Realistic()
	c.Rise, c.Ramp, c.Duration = rise, rise, peak
	return c
}

// Fleet is the size of a cluster.
type Fleet struct {
	BusyCores float64 `json:"busy_cores"` // at the peak
	Slots     int     `json:"slots"`
	Nodes     int     `json:"nodes"` // of which one is a spare
}

// Estimate is what an audience needs at the peak of an evening.
type Estimate struct {
	Costs  Costs   `json:"sample"`
	Titles int     `json:"titles"`
	Hours  float64 `json:"hours"`

	// SavedTitles are the most popular ones, which are wholly saved before the evening and take SavedDisk.
	SavedTitles int     `json:"saved_titles"`
	SavedDisk   float64 `json:"saved_disk_bytes"`

	FullQuality Fleet `json:"full_quality"`
	NoRefusal   Fleet `json:"no_refusal"` // if everybody gets the cheapest rung

	// These are at full quality.
	SourceBits float64 `json:"source_bit_s"`
	ViewerBits float64 `json:"viewer_bit_s"`
	DiskAnHour float64 `json:"disk_bytes_an_hour"`

	// These are for encoding every track of every title beforehand.
	AllCoreHours float64 `json:"all_core_hours"`
	AllDisk      float64 `json:"all_disk_bytes"`

	Prepared []Prepared `json:"prepared"`
}

// Prepared is what one form of ladder adds for each hour of a title, on the nodes for full quality.
type Prepared struct {
	Form      string  `json:"form"`
	CoreHours float64 `json:"core_hours"`
	// Copies take Disk in a cluster with no archive, and two take DiskWithArchive.
	Copies          int     `json:"copies"`
	Disk            float64 `json:"disk_bytes"`
	DiskWithArchive float64 `json:"disk_bytes_with_archive"`
}

// preparedFor goes by the usual ratios to the quick rungs, since to measure the slow encoders would take many minutes.
func preparedFor(costs *Costs, nodes int) (all []Prepared) {
	var hour Cost
	for _, rung := range costs.Video {
		hour.add(float64(time.Hour/media.SegmentLength), rung)
	}
	for _, form := range media.PreparedForms {
		bytes, held := form.Bits()*hour.Bytes, form.Copies(nodes)
		work := form.Price(time.Duration(hour.CPU * float64(time.Second)))
		all = append(all, Prepared{form.String(), work.Hours(), held, float64(held) * bytes, copies * bytes})
	}
	return all
}

// For works out what an audience needs on a first evening, on nodes of so many slots.
func For(audience bench.Config, rows []catalog.Row, costs *Costs, slotsANode int) (*Estimate, error) {
	return Later(audience, rows, costs, slotsANode, 0)
}

// Later is For once a share of the catalogue's hours is saved. It takes that to be the most popular titles, whole.
// Prewarm makes better use of the same room, since it saves many titles' first minutes before the end of any.
func Later(audience bench.Config, rows []catalog.Row, costs *Costs, slotsANode int, savedShare float64) (*Estimate, error) {
	titles := listing(rows, costs.Length)
	saved, savedShare := mostPopular(titles, savedShare)
	fresh, err := busiest(audience, titles, saved)
	if err != nil {
		return nil, err
	}
	e := &Estimate{Costs: *costs, Titles: len(titles), SavedTitles: len(saved)}
	for _, t := range titles {
		e.Hours += t.Duration / time.Hour.Seconds()
	}

	var made, whole, watched Cost // each second; for one place in a title; and by one viewer for one place
	made.add(fresh.places, costs.Audio)
	whole.add(1, costs.Audio)
	watched.add(1, costs.Audio)
	for tier, r := range media.Ladder {
		made.add(fresh.video[tier], costs.Video[tier])
		whole.add(1, costs.Video[tier])
		watched.add((1-audience.Televisions)*r.Share(), costs.Video[tier])
		e.SourceBits += fresh.video[tier] * 8 * costs.SourceBytes
	}
	watched.add(audience.Televisions, costs.Video[media.Tiers-1])
	e.FullQuality = fleetFor(switching*made.CPU, slotsANode)
	e.NoRefusal = fleetFor(min(made.CPU, fresh.places*(costs.Cheapest.CPU+costs.Audio.CPU)), slotsANode)
	e.ViewerBits = audience.Viewers * 8 * watched.Bytes / media.SegmentLength.Seconds()
	places := e.Hours * float64(time.Hour/media.SegmentLength)
	e.AllCoreHours, e.AllDisk = places*whole.CPU/time.Hour.Seconds(), places*copies*whole.Bytes
	e.Prepared = preparedFor(costs, e.FullQuality.Nodes)
	e.SavedDisk = savedShare * e.AllDisk
	e.DiskAnHour = min(e.AllDisk-e.SavedDisk, copies*made.Bytes*time.Hour.Seconds())
	return e, nil
}

func (c *Cost) add(times float64, other Cost) {
	c.CPU += times * other.CPU
	c.Bytes += times * other.Bytes
}

func fleetFor(cores float64, slotsANode int) Fleet {
	slots := int(math.Ceil(cores * overhead / fullAt))
	return Fleet{BusyCores: cores * overhead, Slots: slots, Nodes: max(leastNodes, (slots+slotsANode-1)/slotsANode+1)}
}

// listing puts the most popular title first. A row that states no duration gets the usual one.
func listing(rows []catalog.Row, usualSeconds float64) (titles []api.Title) {
	for _, row := range rows {
		seconds := cmp.Or(row.Duration.Seconds(), usualSeconds)
		segments := int(math.Ceil(seconds / media.SegmentLength.Seconds()))
		titles = append(titles, api.Title{ID: string(row.ID), Duration: seconds, Segments: segments, Popularity: row.Popularity})
	}
	slices.SortStableFunc(titles, func(a, b api.Title) int { return cmp.Compare(b.Popularity, a.Popularity) })
	return titles
}

// mostPopular gives as many of the first titles as fit in a share of all titles' length, and the share that they take.
func mostPopular(titles []api.Title, share float64) (chosen map[media.TitleID]bool, taken float64) {
	var all, seconds float64
	for _, t := range titles {
		all += t.Duration
	}
	chosen = map[media.TitleID]bool{}
	for _, t := range titles {
		if seconds+t.Duration > share*all {
			break
		}
		chosen[media.TitleID(t.ID)] = true
		seconds += t.Duration
	}
	return chosen, seconds / all
}

// rates are of segments a second that nobody has asked for before.
type rates struct {
	video  [media.Tiers]float64
	places float64 // if all viewers shared one track
}

// busiest gives the rates of the evening's busiest stretch. That is the audience's peak, unless the catalogue is so
// small that much of it is saved by then.
func busiest(audience bench.Config, titles []api.Title, saved map[media.TitleID]bool) (most rates, _ error) {
	viewers, whole := audience.Viewers, audience.Rise
	for from := whole; from >= 0; from -= audience.Duration {
		// A run can't end before its rise, so a shorter one rises at the same pace to fewer viewers.
		audience.Ramp, audience.Rise = from, min(whole, from+audience.Duration)
		audience.Viewers = viewers * audience.Rise.Seconds() / whole.Seconds()
		r, err := freshSegments(audience, titles, saved)
		if err != nil || r.total() < most.total() {
			return most, err
		}
		most = r
	}
	return most, nil
}

func (r rates) total() (sum float64) {
	for _, rate := range r.video {
		sum += rate
	}
	return sum
}

func freshSegments(audience bench.Config, titles []api.Title, saved map[media.TitleID]bool) (r rates, _ error) {
	evenings := min(mostEvenings, math.Ceil(enoughViewers/audience.Viewers))
	weight := 1 / (evenings * audience.Duration.Seconds())
	for seed := range uint64(evenings) {
		audience.Seed = seed
		alike := audience
		alike.Mix = [media.Tiers]float64{1}
		segments, err := askedAndUnsaved(audience, titles, saved)
		if err != nil {
			return r, err
		}
		for key := range segments {
			r.video[key.Rendition.Tier()] += weight
		}
		places, err := askedAndUnsaved(alike, titles, saved)
		if err != nil {
			return r, err
		}
		merged := map[media.Key]bool{} // televisions take the top rung, whatever the mix
		for key := range places {
			merged[media.Key{Title: key.Title, Index: key.Index}] = true
		}
		r.places += weight * float64(len(merged))
	}
	return r, nil
}

func askedAndUnsaved(audience bench.Config, titles []api.Title, saved map[media.TitleID]bool) (map[media.Key]float64, error) {
	segments, err := bench.Asked(audience, titles)
	maps.DeleteFunc(segments, func(key media.Key, _ float64) bool { return saved[key.Title] })
	return segments, err
}

package sharing

// Every share gets as many titles as the others, and workers follow the viewers. A share takes on titles only once it has
// the slots for them. So each step moves the titles that the last one has prepared for, and the workers for the next.

import (
	"maps"
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	// Workers move when a share has less than shortBelow of the slots that it is due, and until it has enough.
	shortBelow, enough = 0.88, 0.98
	// inTransit is the part of the slots that may wait for their titles, even if all are wanted.
	inTransit = 0.1
	// overdraft is how many more titles a share may take than its part of the slots.
	overdraft = 1.2
)

// balance works on slots by share, which are as the loads gave them until workers are moved.
func (p *plan) balance() {
	if !p.Divided() {
		return
	}
	var slots [share.Max]float64
	fleet, _ := p.Sums()
	for n := range p.Leased() {
		slots[n] = float64(p.deputies[n].load.Fleet.Slots)
	}
	if fleet.Slots == 0 {
		return
	}
	before, staying := p.Table, float64(max(1, fleet.Slots-p.slotsHeldByRetirement()))
	p.moveTitles(&p.Titles, func(taker share.Number, has int) bool {
		return float64(has+1) <= overdraft*share.TitleSlices*slots[taker]/staying
	})
	next := p.Titles
	p.moveTitles(&next, func(share.Number, int) bool { return true })
	p.moveWorkers(slots, p.due(fleet, &next))
	if p.Table == before && p.Count() == p.table.Count() {
		p.relieveCoordinator()
	}
}

// slotsHeldByRetirement counts those of a share that is being emptied which can follow its titles only once it is
// dropped, such as its deputy's own.
func (p *plan) slotsHeldByRetirement() int {
	if !p.retiring {
		return 0
	}
	numbers := p.numbers()
	load := p.deputies[numbers[len(numbers)-1]].load
	held := load.Fleet.Slots
	for _, slots := range load.Movable {
		held -= slots
	}
	return max(0, held)
}

// moveTitles takes a step towards an even spread. mayTake says whether a share that has so many slices may have another.
func (p *plan) moveTitles(titles *[share.TitleSlices]share.Number, mayTake func(taker share.Number, has int) bool) {
	fleet, _ := p.Sums()
	spare := max(float64(fleet.Slots-fleet.SlotsWanted), inTransit*float64(fleet.Slots))
	perSlice := float64(max(1, min(fleet.SlotsWanted, fleet.Slots))) / share.TitleSlices
	counts, numbers := tally(titles[:]), p.numbers()
	fewer := func(a, b share.Number) int { return counts[a] - counts[b] }
	last := numbers[len(numbers)-1]
	isEmptied := func(n share.Number) bool { return p.retiring && n == last }
	for range int(min(spare/perSlice, share.TitleSlices)) {
		takers := slices.DeleteFunc(slices.Clone(numbers), func(n share.Number) bool { return isEmptied(n) || !mayTake(n, counts[n]) })
		if len(takers) == 0 {
			return
		}
		taker, giver := slices.MinFunc(takers, fewer), slices.MaxFunc(numbers, fewer)
		if p.retiring && counts[last] > 0 {
			giver = last
		} else if counts[giver]-counts[taker] <= 1 {
			return
		}
		titles[slices.Index(titles[:], giver)] = taker
		counts[giver]--
		counts[taker]++
	}
}

// due divides the slots. Each share gets what it wants, and the rest goes by the titles. But a share goes on booking the
// viewers of a title that it has lost, so while titles move, they alone count: those that a share is about to have, or
// those that it has, if their viewers need more.
func (p *plan) due(fleet wire.Fleet, next *[share.TitleSlices]share.Number) (due [share.Max]float64) {
	has, willHave := tally(p.Titles[:]), tally(next[:])
	moving := p.now.Sub(p.titlesMoved) < wire.LongestRest || *next != p.Titles || p.table == nil || p.table.Titles != p.Titles
	slots, wanted, sum := float64(fleet.Slots), float64(fleet.SlotsWanted), 0.0
	for n := range p.Leased() {
		if moving {
			due[n] = max(slots*float64(willHave[n]), min(wanted, slots)*float64(has[n]))
		} else {
			due[n] = float64(p.deputies[n].load.Fleet.SlotsWanted) + max(0, slots-wanted)*float64(has[n])/share.TitleSlices
		}
		sum += due[n]
	}
	for n := range due {
		due[n] *= slots / sum
	}
	return due
}

// moveWorkers gives slices of workers to the shares that are shortest. A move must leave the giver better off than the
// taker was, or a large worker would go back and forth.
func (p *plan) moveWorkers(slots, due [share.Max]float64) {
	met := func(n share.Number, change int) float64 {
		if due[n] == 0 {
			return math.Inf(1)
		}
		return (slots[n] + float64(change)) / due[n]
	}
	worseOff := func(a, b share.Number) int {
		return slices.Compare([]float64{met(a, 0)}, []float64{met(b, 0)})
	}
	numbers := p.numbers()
	var movable [share.Max][]int
	for _, n := range numbers {
		movable[n] = slices.DeleteFunc(slices.Sorted(maps.Keys(p.deputies[n].load.Movable)), func(slice int) bool {
			return slice < 0 || slice >= share.WorkerSlices || p.Workers[slice] != n || p.holdsNewDeputy(slice)
		})
	}
	for goal, givers := shortBelow, slices.Clone(numbers); len(givers) > 0; {
		taker, giver := slices.MinFunc(numbers, worseOff), slices.MaxFunc(givers, worseOff)
		if met(taker, 0) >= goal {
			return
		}
		size := p.deputies[giver].load.Movable
		at := slices.IndexFunc(movable[giver], func(slice int) bool { return met(giver, -size[slice])*enough > met(taker, 0) })
		if at < 0 {
			givers = slices.DeleteFunc(givers, func(n share.Number) bool { return n == giver })
			continue
		}
		slice := movable[giver][at]
		movable[giver] = slices.Delete(movable[giver], at, at+1)
		p.Workers[slice], goal = taker, enough
		slots[giver] -= float64(size[slice])
		slots[taker] += float64(size[slice])
	}
}

// holdsNewDeputy reports whether a slice's slots are, at least in part, those of a deputy. They go to its own share.
func (p *plan) holdsNewDeputy(slice int) bool {
	for n, s := range p.Leased() {
		if share.SliceOfWorker(s.Deputy) == slice && s.Lease != p.deputies[n].authority.Lease {
			return true
		}
	}
	return false
}

// relieveCoordinator gives the coordinator's share to another member, so that no queue is lost with it.
func (p *plan) relieveCoordinator() {
	n, hasShare := p.OfDeputy(p.self)
	if next, found := p.freeMember(); hasShare && found && !p.isShunned(next.ID) {
		p.appoint(n, next)
	}
}

package admission

import "time"

// Below the shortest ladder, a real title may have a lite rung. If it went only to the viewer who no longer fits,
// the next would be refused, and whoever came after a departure would take the dearer rung again. So the last of the
// room is kept for it: a cluster that stays full then turns over to lite before it refuses anybody.

// keptForLite is that room, as a share of the slots.
const keptForLite = 0.06

// liteSaves reports whether a viewer's title has a lite rung that adds less than its shortest ladder.
// Either may be saved, or shared by a crowd.
func (c cost) liteSaves() bool { return c.lite > 0 && c.lite < c.adds[0] }

// fitsOnlyAsLite reports whether a viewer for whom no ladder fits can be let in all the same.
func (c *Controller) fitsOnlyAsLite(cost cost, room time.Duration) bool {
	slight := scale(cost.alone[0], SlightShare)
	return cost.liteSaves() && cost.lite < max(room, slight)
}

// getsLite reports whether a viewer who is due the shortest ladder gets the lite rung in its place.
func (c *Controller) getsLite(cost cost, room time.Duration) bool {
	return cost.liteSaves() && room <= cost.adds[0]+c.slotTime(keptForLite)
}

// prefersSource reports whether a viewer who is due the whole ladder gets its title's standby source in place of the
// top rung. That costs traffic and no quality, so it comes well before any other shortening. A player that can't be
// steered keeps its ladder to the end, so a cluster that has just refused somebody does not count as quiet.
func (c *Controller) prefersSource(now time.Time, a *Arrival, cost cost) bool {
	const top = Whole - 1
	if !a.HasSource || float64(cost.adds[top]) <= SlightShare*float64(cost.alone[top]) {
		return false
	}
	refusedLately := c.given[0].read(now, time.Minute) >= 0.5
	return refusedLately || c.Need()+c.share(cost.adds[top]) > quietShare
}

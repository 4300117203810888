package record

// Habit is a kind of client, by the way in which it fetches.
type Habit uint8

// The habits.
const (
	Ordinary   Habit = iota // tops its buffer up, one segment at a time
	Resting                 // fills its buffer, and then lets it run low
	Television              // wants the top rung, stays long, and ignores steering
	Fast                    // plays at twice the speed
	Download                // fetches a whole title in several lanes, and plays nothing
	Preload                 // loads a multivariant playlist, and leaves
	Habits
)

func (h Habit) String() string {
	return [Habits]string{"ordinary", "resting", "television", "fast", "download", "preload"}[h]
}

// Plays reports whether such a client is a viewer. A record's Starts and Waits are of viewers alone.
func (h Habit) Plays() bool { return h != Download && h != Preload }

// PlaysAtOrdinarySpeed reports whether such a client's stalls break P5. A record's Timeline and Viewing are of
// these alone, so that no other client's time can dilute their stalls.
func (h Habit) PlaysAtOrdinarySpeed() bool { return h.Plays() && h != Fast }

// Group is what the clients of one habit went through. Its Timeline covers the whole run, and the rest the window.
type Group struct {
	Timeline    Timeline
	Arrivals    int64
	TurnedAway  int64 // at the multivariant playlist
	Errors      int64 // requests of any other kind that ended without an answer of 200
	Fetched     Time  // play time of the video that arrived
	LongestWait Time
}

func (g *Group) add(other Group) {
	g.Timeline.add(other.Timeline)
	g.Arrivals += other.Arrivals
	g.TurnedAway += other.TurnedAway
	g.Errors += other.Errors
	g.Fetched += other.Fetched
	g.LongestWait = max(g.LongestWait, other.LongestWait)
}

// Groups has a Group for each habit that came. It is empty for a run of ordinary viewers alone.
type Groups map[Habit]Group

// Change changes a habit's group, which may be new.
func (all *Groups) Change(h Habit, change func(*Group)) {
	if *all == nil {
		*all = Groups{}
	}
	g := (*all)[h]
	change(&g)
	(*all)[h] = g
}

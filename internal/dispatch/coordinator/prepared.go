package coordinator

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// describeFleet tells the planner what it may prepare ladders with. The ledger takes no prepared segment until the
// end of an upgrade, so until then that is nothing.
func (t *term) describeFleet(now time.Time) {
	if t.Ledger.Upgraded() {
		t.feeder.fleet.Store(&prewarm.Fleet{
			Slots: t.queue.ReferenceSlots(), Builds: t.queue.LiveBuilds(now),
			Nodes: len(t.Consensus.Members()), HasArchive: t.HasArchive != nil && t.HasArchive(),
		})
	}
}

// askForPlays keeps the planner told which of the titles that it would prepare have been played. A monitor's title
// never is, so fruitless questions come ever less often.
func (t *term) askForPlays() {
	const soonest, latest = time.Second, time.Minute
	for pause := soonest; t.Played != nil && sleep.For(t.ctx, pause); {
		ids := t.feeder.unproven.Load()
		if ids == nil || len(*ids) == 0 {
			pause = soonest
			continue
		}
		played := t.Played(t.ctx, *ids)
		t.feeder.mu.Lock()
		t.feeder.heard.played = append(t.feeder.heard.played, played...)
		t.feeder.mu.Unlock()
		pause = min(2*pause, latest)
	}
}

// prepared gives what each form saves, or nothing if no viewer is offered any.
func (f *feeder) prepared() map[media.Form]wire.Saving {
	outlook := f.outlook.Load()
	if outlook == nil || outlook.Prepared == [media.FormCount]prewarm.Saving{} {
		return nil
	}
	savings := map[media.Form]wire.Saving{}
	for _, form := range media.PreparedForms {
		savings[form] = wire.Saving(outlook.Prepared[form])
	}
	return savings
}

// settingOf names the setting that holds a pin.
func settingOf(pin prewarm.Pin) string {
	if pin.Prepared {
		return ledger.WarmPreparedPrefix + string(pin.ID)
	}
	return ledger.WarmPrefix + string(pin.ID)
}

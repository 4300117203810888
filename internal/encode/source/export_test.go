package source

import "time"

// AwaitOwners gives a block's owner a minute to say that it has heard.
func (l *Library) AwaitOwners() { l.heardWithin = time.Minute }

// SpendAllowance leaves imports nothing to read files through with, for an hour.
func (l *Library) SpendAllowance() {
	for l.allowance.ReserveN(time.Now(), l.allowance.Burst()).Delay() < time.Hour {
		continue
	}
}

var OpenResolving = Prefixes.openResolving

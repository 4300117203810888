package source

import "time"

// AwaitOwners gives a block's owner a minute to say that it has heard.
func (l *Library) AwaitOwners() { l.heardWithin = time.Minute }

var OpenResolving = Prefixes.openResolving

package settings

import (
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/recovery/schedule"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/source"
)

// Ledger is a node's replica.
type Ledger interface {
	Setting(name string) ([]byte, bool)
	Watch(func(ledger.Change))
}

// Node is what one node's settings follow from.
type Node struct {
	Self    member.ID
	Flags   Flags
	Ledger  Ledger
	Members func() []member.Member
	// OnLoopback says that the node listens there alone, and so may serve local programs without a signature.
	OnLoopback bool
}

// Acting is the settings that act on a node at one moment. It never changes.
type Acting struct {
	Access         origin.Access
	TrustedProxies []netip.Prefix
	SourcePrefixes source.Prefixes
	Archive        string // empty if there is none
	Prewarm        bool
	Backups        schedule.Plan
	PruneAfter     time.Duration // zero for never

	cluster, values map[Name]Value
	flags           []nodeFlags // of the members that have noted theirs, in order of id
}

type nodeFlags struct {
	node member.ID
	Flags
}

// Follow returns a function that gives the settings that act now. It is cheap to call.
func (n Node) Follow() func() *Acting {
	type reading struct {
		changes uint64
		members []member.Member
		*Acting
	}
	var changes atomic.Uint64
	var last atomic.Pointer[reading]
	n.Ledger.Watch(func(c ledger.Change) {
		if c.Settings || c.Restored {
			changes.Add(1)
		}
	})
	return func() *Acting {
		seen, members := changes.Load(), n.Members()
		r := last.Load()
		if r == nil || r.changes != seen || !isSameList(r.members, members) {
			r = &reading{seen, members, n.read(members)}
			last.Store(r)
		}
		return r.Acting
	}
}

// isSameList saves comparing 200 members for every request: a list of members is shared, and is never changed.
func isSameList(a, b []member.Member) bool {
	if len(a) != len(b) {
		return false
	}
	return len(a) == 0 || &a[0] == &b[0]
}

func (n Node) read(members []member.Member) *Acting {
	a := &Acting{cluster: map[Name]Value{}, values: map[Name]Value{}, flags: []nodeFlags{{n.Self, n.Flags}}}
	for _, m := range members {
		if flags, noted := notedFlags(n.Ledger, m.ID); noted && m.ID != n.Self {
			a.flags = append(a.flags, nodeFlags{m.ID, flags})
		}
	}
	slices.SortFunc(a.flags, func(x, y nodeFlags) int { return int(x.node) - int(y.node) })
	for _, d := range All {
		a.values[d.Name] = n.Flags.valueOf(d)
		if value, decided := n.Ledger.Setting(d.Name.Key()); decided {
			a.cluster[d.Name], a.values[d.Name] = Value(value), Value(value)
		}
	}
	signed, public := a.whoMayPlay()
	a.values[Signed], a.values[Public] = Switch(signed), Switch(public)

	a.Access = origin.Access{Public: public, Local: !signed && n.OnLoopback, Origins: a.values[AllowOrigin].Items()}
	for _, text := range a.values[TrustedProxy].Items() {
		if network, err := netip.ParsePrefix(text); err == nil {
			a.TrustedProxies = append(a.TrustedProxies, network)
		}
	}
	a.SourcePrefixes = a.values[SourcePrefix].Items()
	a.Archive, a.Prewarm = a.location(Archive), a.values[Prewarm] == On
	a.Backups = schedule.Plan{Location: a.location(Backup), Every: ParseSpan(string(a.values[BackupEvery]))}
	a.Backups.Keep, _ = strconv.Atoi(string(a.values[BackupKeep])) // it was checked when it was set
	a.PruneAfter = ParseSpan(string(a.values[PruneAfter]))
	return a
}

// whoMayPlay puts the cluster's word before any flag, and the stricter before the looser.
func (a *Acting) whoMayPlay() (signed, public bool) {
	signed = slices.ContainsFunc(a.flags, func(n nodeFlags) bool { return n.Flags[Signed] == On })
	public = !slices.ContainsFunc(a.flags, func(n nodeFlags) bool { return n.Flags[Public] != On })
	if value, decided := a.cluster[Public]; decided {
		public = value == On
		signed = signed && !public
	}
	if value, decided := a.cluster[Signed]; decided {
		signed = value == On
	}
	return signed, public && !signed
}

func (a *Acting) location(name Name) string {
	if a.values[name] == None {
		return ""
	}
	return string(a.values[name])
}

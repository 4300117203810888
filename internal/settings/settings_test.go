package settings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

type replica struct {
	settings map[string][]byte
	watchers []func(ledger.Change)
}

func (r *replica) Setting(name string) ([]byte, bool) {
	return r.settings[name], r.settings[name] != nil
}
func (r *replica) Watch(f func(ledger.Change)) { r.watchers = append(r.watchers, f) }

func (r *replica) apply(settings ...ledger.Setting) {
	for _, s := range settings {
		r.settings[s.Name] = s.Value
	}
	for _, f := range r.watchers {
		f(ledger.Change{Settings: true})
	}
}

// TestAllMembersAgreeOnWhoMayPlay draws flags, commands and removals of members.
func TestAllMembersAgreeOnWhoMayPlay(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := &replica{settings: map[string][]byte{}}
		var members []member.Member
		flags, acting := map[member.ID]Flags{}, map[member.ID]func() *Acting{}
		for id := member.ID(1); id <= 3; id++ {
			flags[id] = []Flags{{}, {Signed: On}, {Public: On}, {Public: On}}[random.IntN(4)]
			members = append(members, member.Member{ID: id})
			acting[id] = Node{Self: id, Flags: flags[id], Ledger: l, Members: func() []member.Member { return members }, OnLoopback: true}.Follow()
			l.apply(flags[id].Note(l, id)...)
		}
		has := func(name Name, value Value) bool {
			return slices.ContainsFunc(members, func(m member.Member) bool { return flags[m.ID][name] == value })
		}
		for range 8 {
			before := acting[1]().Access
			name, value := []Name{Signed, Public}[random.IntN(2)], []Value{On, Off, ""}[random.IntN(3)]
			if value == "" {
				l.apply(ledger.Setting{Name: name.Key()})
			} else {
				l.apply(Decide(name, value)...)
			}
			access := acting[1]().Access
			if value != "" {
				require.Equal(t, value, acting[1]().values[name], "seed %d: one command decides", seed)
			}
			if OnlyCloses(name, value) {
				require.False(t, access.Public, "seed %d", seed)
				require.True(t, before.Local || !access.Local, "seed %d: a change that needs no place opened something", seed)
			}
			if len(members) > 1 && random.IntN(8) == 0 {
				members = slices.Clone(members[:len(members)-1])
			}
			access = acting[1]().Access
			if len(acting[1]().cluster) == 0 {
				require.Equal(t, !has(Public, ""), access.Public, "seed %d", seed)
				require.Equal(t, !has(Signed, On), access.Local, "seed %d", seed)
			}
			for _, m := range members {
				require.Equal(t, access, acting[m.ID]().Access, "seed %d", seed)
			}
		}
	}
}

func TestAValueHasOneSpelling(t *testing.T) {
	for _, c := range []struct {
		name  Name
		given []string
		want  Value
	}{
		{TrustedProxy, []string{"10.1.2.3/8,192.0.2.1", "10.0.0.0/8"}, "10.0.0.0/8\n192.0.2.1/32"},
		{AllowOrigin, []string{"HTTPS://Dev.Example:443/"}, "https://dev.example"},
		{SourcePrefix, []string{"/films, old", "s3://masters"}, "/films, old\ns3://masters"},
		{SourcePrefix, []string{"none"}, None},
		{Archive, []string{"s3://segments/wick/"}, "s3://segments/wick"},
		{SourcePrefix, []string{"https://user:password@masters.example/"}, ""},
		{SourcePrefix, []string{"/films\n/etc"}, ""},
		{SourcePrefix, []string{"none", "/films"}, ""},
		{Archive, []string{"s3://first", "s3://second"}, ""},
		{Archive, []string{""}, ""},
		{Signed, []string{"none"}, ""},
	} {
		d, err := Find(c.name)
		require.NoError(t, err)
		value, err := d.Parse(c.given...)
		require.Equal(t, c.want, value)
		require.Equal(t, c.want == "", err != nil, c.given)
	}
}

func FuzzAValueParsesAsItself(f *testing.F) {
	for _, seed := range []string{"on", "none", "10.0.0.1,::1", "https://a.example", "s3://segments/wick/", "/films", "6h", "90d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, d := range All {
			if value, err := d.Parse(text); err == nil {
				again, err := d.Parse(spell(value)...)
				require.NoError(t, err)
				require.Equal(t, value, again)
			}
		}
	})
}

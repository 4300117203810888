package ledger

import "github.com/wick-cluster/wick/internal/cluster/member"

// The settings through which operators steer the running parts.
const (
	// WarmPrefix and a title's id pin the title at the head of prewarm. The value is when, as
	// eight big-endian bytes of Unix nanoseconds.
	WarmPrefix = "warm/"
	// WarmPreparedPrefix and an id do the same for the title's prepared ladders, from cluster version 10.
	WarmPreparedPrefix = "warm-prepared/"
	// DrainPrefix and a node's id ask for that node to be emptied.
	DrainPrefix = "drain/"
	// RemovedPrefix and a node's id mark it from just before its removal, for good: its id is never
	// given out again, in case its disk comes back. The value may hold its addresses.
	RemovedPrefix = "removed/"
	// RevokedPrefix and a node's id say that no certificate for that id is good any more.
	// All that lies under it is a set that only grows, so a merge needs no order for it.
	RevokedPrefix = "revoked/"
	// RevokedTokenPrefix, a token's id and a time say that the URLs which that token signed end then.
	RevokedTokenPrefix = RevokedPrefix + "token/"
	// RevokedSubjectPrefix, an account's hash and a time say that the URLs which were signed for it before then have ended.
	RevokedSubjectPrefix = RevokedPrefix + "subject/"
	// RevokedAuthorityPrefix and an authority say that a rotation has ended its secret.
	RevokedAuthorityPrefix = RevokedPrefix + "authority/"
	// SurvivorsPrefix and a node's id say that the node has copies from a lost ledger, which have no records yet.
	SurvivorsPrefix = "survivors/"
	// SuspectPrefix and a track's name say that a node which erred has worked on it. The value is that node's id.
	SuspectPrefix = "suspect/"
	// BrokenPrefix and a track's name say why its source is at fault, until that is mended.
	BrokenPrefix = "broken/"
	// ProfilePrefix and a name hold a ladder that titles can be imported with.
	ProfilePrefix = "profile/v1/"
	// ConfigPrefix and a name hold the cluster's value of a setting of "wick config".
	ConfigPrefix = "config/"
	// PrewarmPaused stops background prewarm.
	PrewarmPaused = "prewarm-paused"
	// ZonePrefix and a host hold the zone that an operator last gave it. The coordinator copies it into the membership.
	ZonePrefix = "zone/"
	// ReadLease holds the length of read leases.
	ReadLease = "read-lease/v1"
	// Restoring is there while a backup is being merged in, so the ledger may lack records of copies on disk.
	Restoring = "restoring"
)

// Switch sets or deletes a setting whose presence is all that matters.
func Switch(name string, on bool) Setting {
	if on {
		return Setting{Name: name, Value: []byte{1}}
	}
	return Setting{Name: name}
}

// Revoke is the setting that ends a node's certificates.
func Revoke(id member.ID) Setting { return Switch(RevokedPrefix+id.String(), true) }

// SettingsUnder is Settings for several prefixes.
func (l *Ledger) SettingsUnder(prefixes ...string) (settings []Setting) {
	for _, prefix := range prefixes {
		settings = append(settings, l.Settings(prefix)...)
	}
	return settings
}

// BeginRestore sets Restoring in the name of a node's present process.
func (l *Ledger) BeginRestore(node member.ID) Setting {
	return Setting{Name: Restoring, Value: appendNumbers(nil, uint64(node), uint64(l.Boot(node)))}
}

// Restorer is the node that is merging a backup in, or None if that has started again since.
func (l *Ledger) Restorer() member.ID {
	value, _ := l.Setting(Restoring)
	f := fields{rest: value}
	if node, boot := member.ID(f.number()), member.Boot(f.number()); f.err == nil && boot == l.Boot(node) {
		return node
	}
	return member.None
}

// RestOn makes a command depend on a setting as it is now. Call it before the setting is read.
func (l *Ledger) RestOn(cmd *Command, name string) {
	value, _ := l.Setting(name)
	cmd.If = append(cmd.If, Setting{Name: name, Value: value})
}

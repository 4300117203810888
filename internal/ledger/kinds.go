package ledger

import (
	"strings"

	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// SettingKind says how the settings that an operator decides are kept. Each of them is a switch, so a place guards it.
// Settings of no kind are the nodes' own notes, such as which sources are broken.
type SettingKind struct {
	Prefix string
	// Credential says that the setting gives or takes away access. A node's read lease covers it, and a change of it
	// is a decision even without a place.
	Credential bool
	// Secret has backups seal the value.
	Secret bool
	Merge  MergeRule
	// Strictest is the value that gives the least access, under Stricter.
	Strictest string
}

// MergeRule says what a backup or a disk does to a setting. Under all but NotMerged, the later decision wins. They
// differ where neither is known to be later.
type MergeRule int

// The operator is told of every dispute.
const (
	NotMerged    MergeRule = iota // it is about the present members, or their work
	RemovalWins                   // and otherwise the cluster's value stays
	BothRevoked                   // since each may be the token that the other was meant to revoke
	BySerial                      // the signing keys have numbers that order them
	Stricter                      // the kind's Strictest value acts
	LongerIfNone                  // the cluster takes a backup's longer lease, unless it has a length of its own
)

// Settle gives the value that acts for the standing decisions about a setting, or nil for a removal.
func (k SettingKind) Settle(standing merge.Value[merge.Secret], present []byte) []byte {
	if k.Merge == Stricter && standing.Disputed() {
		return []byte(k.Strictest)
	}
	bothRevoked := k.Merge == BothRevoked && standing.Disputed()
	if bothRevoked || standing.Has("") {
		return nil
	}
	return []byte(standing.Prefer(merge.Secret(present)))
}

// SettingKinds is part of the replicated rules, but for Secret, Merge and Strictest. The first prefix that fits counts.
var SettingKinds = []SettingKind{
	{Prefix: TokenPrefix, Credential: true, Merge: BothRevoked},
	{Prefix: SigningPrefix, Credential: true, Secret: true, Merge: BySerial},
	{Prefix: WrappingPrefix, Credential: true, Secret: true, Merge: RemovalWins},
	{Prefix: WebhookPrefix, Credential: true, Secret: true, Merge: RemovalWins},
	{Prefix: RevokedPrefix, Credential: true, Merge: RemovalWins}, // which nothing removes
	{Prefix: ConfigPrefix + "signed", Credential: true, Merge: Stricter, Strictest: "on"},
	{Prefix: ConfigPrefix + "public", Credential: true, Merge: Stricter, Strictest: "off"},
	{Prefix: ConfigPrefix + "allow-origin", Credential: true, Merge: Stricter, Strictest: "none"},
	{Prefix: ConfigPrefix + "source-prefix", Credential: true, Merge: Stricter, Strictest: "none"},
	{Prefix: ConfigPrefix + "trusted-proxy", Credential: true, Merge: RemovalWins},
	{Prefix: ConfigPrefix, Merge: RemovalWins},
	{Prefix: ProfilePrefix, Merge: RemovalWins},
	{Prefix: ZonePrefix, Merge: RemovalWins}, // which nothing removes
	{Prefix: ReadLease, Merge: LongerIfNone},
	{Prefix: WarmPrefix},
	{Prefix: WarmPreparedPrefix},
	{Prefix: PrewarmPaused},
	{Prefix: DrainPrefix},
	{Prefix: RemovedPrefix},
}

// KindOf gives the zero kind for a setting that no operator decides.
func KindOf(name string) SettingKind {
	for _, kind := range SettingKinds {
		if strings.HasPrefix(name, kind.Prefix) {
			return kind
		}
	}
	return SettingKind{}
}

// isStamped reports whether the setting travels in a merge, with the stamp of its last decision.
func (k SettingKind) isStamped() bool { return k.Merge != NotMerged && k.Merge != LongerIfNone }

// CredentialPrefixes lists those of the kinds that are credentials.
func CredentialPrefixes() (prefixes []string) {
	for _, kind := range SettingKinds {
		if kind.Credential {
			prefixes = append(prefixes, kind.Prefix)
		}
	}
	return prefixes
}

func isCredential(name string) bool { return KindOf(name).Credential }

func isSwitch(name string) bool { return KindOf(name).Prefix != "" }

func (s Setting) isConfig() bool { return strings.HasPrefix(s.Name, ConfigPrefix) }

// Package clusterfile reads and writes cluster files. Each has the settings that all nodes share, and the members
// through which a node finds the rest. The operator's file adds the cluster's secret (secrets.go), and a
// machine's file only the keys of that machine's nodes (machine.go).
//
// A file lives outside the nodes' folders, so that a node can come back after losing its own.
package clusterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	// Releases up to 0.4 wrote versions 1 and 2, and every machine had the same file.
	lastSharedVersion = 2
	version           = 3
	// Only a file in the middle of a rotation has rotatingVersion. An earlier program would pass over its outgoing
	// authorities, and so shut half of the cluster out.
	rotatingVersion = 4
)

// Limits on a cluster's shape and profile.
const (
	MinNodes      = 2 // a segment is saved only once two nodes hold it
	MaxNodes      = 4096
	MaxBytesScale = 4
	maxHostLabel  = 253
)

// File is a cluster file.
type File struct {
	Secrets          // zero in a machine's file
	Machine *Machine // nil in the operator's file

	Public  bool // media needs no signed URL, even beyond loopback
	Profile media.StandIn
	Members []member.Member
	// Joins has the random names of the members' joins, by id. They go into the certificates that the operator's file issues.
	Joins map[string]string
	// Created is when the cluster was first described. It is zero in a machine's file, and in those of earlier releases.
	Created time.Time
}

// stored is a File as JSON.
type stored struct {
	Version int `json:"version"`
	Secrets
	Next    peer.Secret       `json:"next_secret,omitzero"` // only release 0.4 and older wrote it
	Machine *Machine          `json:"machine,omitempty"`
	Public  bool              `json:"public"`
	Profile api.Profile       `json:"stand_in"`
	Members []api.Member      `json:"members"`
	Joins   map[string]string `json:"joins,omitempty"`
	Created time.Time         `json:"created,omitzero"`
}

// Load reads and checks a cluster file.
func Load(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	f, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return f, nil
}

// LoadOperators is Load for a command, which can do nothing with a machine's file.
func LoadOperators(path string) (*File, error) {
	f, err := Load(path)
	if err == nil && f.Machine != nil {
		return nil, fmt.Errorf("%s only runs the nodes of %s: give the operator's cluster file, or --server and a token", path, f.Machine.Host)
	}
	return f, err
}

func parse(text []byte) (*File, error) {
	var s stored
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, err
	}
	hasSecret := s.Secret != peer.Secret{}
	switch {
	case s.Version > rotatingVersion:
		return nil, fmt.Errorf("it has version %d, and this wick reads up to version %d", s.Version, rotatingVersion)
	case s.Version < 1 || hasSecret == (s.Machine != nil):
		return nil, errors.New(`it has no version or no secret: give a file that "wick init" wrote`)
	case s.Next != peer.Secret{}:
		return nil, errors.New(`an earlier release began to rotate its secret: finish "wick secret rotate" with that release first`)
	}
	s.Shared = s.Version <= lastSharedVersion && hasSecret
	members, err := ParseMembers(s.Members)
	if err != nil {
		return nil, err
	}
	f := &File{Secrets: s.Secrets, Machine: s.Machine, Public: s.Public, Profile: media.StandIn(s.Profile), Members: members, Joins: s.Joins, Created: s.Created}
	return f, f.Validate()
}

// Save checks the file and writes it atomically, for its owner's eyes only.
func (f *File) Save(path string) error {
	if err := f.Validate(); err != nil {
		return err
	}
	s := stored{
		Version: version, Secrets: f.Secrets, Machine: f.Machine, Public: f.Public, Profile: api.Profile(f.Profile),
		Members: DescribeAll(f.Members), Joins: f.Joins, Created: f.Created,
	}
	if f.Shared {
		s.Version = lastSharedVersion
	} else if f.isRotating() {
		s.Version = rotatingVersion
	}
	return WriteJSON(path, s)
}

// Validate says what is wrong with the file, if anything.
func (f *File) Validate() error {
	if burn := f.Profile.Burn; !(burn >= 0 && burn <= 1) {
		return fmt.Errorf("burn is %v, and must be from 0 to 1", burn)
	}
	if scale := f.Profile.BytesScale; !(scale > 0 && scale <= MaxBytesScale) {
		return fmt.Errorf("bytes-scale is %v, and must be above 0 and at most %d", scale, MaxBytesScale)
	}
	if err := checkSize(len(f.Members)); err != nil {
		return err
	}
	taken := map[string]bool{}
	for _, m := range f.Members {
		if _, err := ParseMember(Describe(m)); err != nil {
			return err
		}
		for _, name := range []string{m.ID.String(), m.PeerAddr} {
			if taken[name] {
				return fmt.Errorf("%s is listed twice", name)
			}
			taken[name] = true
		}
	}
	if err := checkOneZoneAHost(f.Members); err != nil {
		return err
	}
	for id, join := range f.Joins {
		if !plainName(join) {
			return fmt.Errorf("the join of %s must be named by letters and digits", id)
		}
	}
	if f.Machine != nil {
		return f.Machine.validate()
	}
	return nil
}

func checkSize(nodes int) error {
	switch {
	case nodes < MinNodes:
		return fmt.Errorf("a cluster needs at least %d nodes, because a segment is saved only once two hold it", MinNodes)
	case nodes > MaxNodes:
		return fmt.Errorf("a cluster has at most %d nodes", MaxNodes)
	}
	return nil
}

// Member finds a member by its id.
func (f *File) Member(id member.ID) (member.Member, bool) {
	i := slices.IndexFunc(f.Members, func(m member.Member) bool { return m.ID == id })
	if i < 0 {
		return member.Member{}, false
	}
	return f.Members[i], true
}

// Describe is a member as the file and the API spell it.
func Describe(m member.Member) api.Member {
	return api.Member{ID: m.ID.String(), Host: m.Host, Zone: m.Zone, URL: m.URL, PeerAddr: m.PeerAddr}
}

// DescribeAll is Describe for a list.
func DescribeAll(members []member.Member) (listed []api.Member) {
	for _, m := range members {
		listed = append(listed, Describe(m))
	}
	return listed
}

// ParseMembers is ParseMember for a list.
func ParseMembers(listed []api.Member) (members []member.Member, err error) {
	members = make([]member.Member, len(listed))
	for i, m := range listed {
		members[i], err = ParseMember(m)
		if err != nil {
			return nil, err
		}
	}
	return members, nil
}

// ParseMember checks a member as the file and the API spell it.
func ParseMember(m api.Member) (member.Member, error) {
	id, err := member.ParseID(m.ID)
	if err != nil {
		return member.Member{}, err
	}
	if id > maxID {
		return member.Member{}, fmt.Errorf("%s: ids end at %s", id, maxID)
	}
	if !plainName(m.Host) {
		return member.Member{}, fmt.Errorf("%s: host %q must be letters, digits, dots, colons, dashes and underscores", id, m.Host)
	}
	if err := CheckZone(m.Zone); err != nil {
		return member.Member{}, fmt.Errorf("%s: %w", id, err)
	}
	if !validAddress(m.PeerAddr) {
		return member.Member{}, fmt.Errorf("%s: peer address %q is not a host and a port", id, m.PeerAddr)
	}
	if u, err := url.Parse(m.URL); err != nil || m.URL != "http://"+u.Host || !validAddress(u.Host) {
		return member.Member{}, fmt.Errorf("%s: URL %q is not like http://host:8400", id, m.URL)
	}
	return member.Member{ID: id, Host: m.Host, Zone: m.Zone, URL: m.URL, PeerAddr: m.PeerAddr}, nil
}

// maxID keeps sets of nodes, which are bitmaps, small.
const maxID member.ID = 1<<16 - 1

func validAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number != 0 && plainName(host)
}

func plainName(name string) bool {
	for _, c := range name {
		switch {
		case c >= 'a' && c <= 'z', c >= 'A' && c <= 'Z', c >= '0' && c <= '9':
		case c == '.', c == '-', c == '_', c == ':':
		default:
			return false
		}
	}
	return name != "" && len(name) <= maxHostLabel
}

package main

// A million viewers need more than one machine. So the same command can run on several: the first hosts have a voter
// each, and the others divide the origins, workers and viewers. No host tells another what to do. Each goes by its clock,
// strikes only its own voter, and prints what its own viewers met.

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// layout says which part of the run is this process's.
type layout struct {
	voterHosts, loadHosts []string
	self                  string
}

func readLayout() (layout, error) {
	if *hosts == "" {
		const here = "127.0.0.1"
		return layout{slices.Repeat([]string{here}, *voters), []string{here}, here}, nil
	}
	all := strings.Split(*hosts, ",")
	if len(all) <= *voters || *origins < len(all)-*voters || !slices.Contains(all, *host) || *startAt == 0 {
		return layout{}, errors.New("-hosts needs more names than -voters, an origin for each further one, -host among them, and -start-at")
	}
	return layout{all[:*voters], all[*voters:], *host}, nil
}

// portion is how many of some workers or viewers this host has.
func (l layout) portion(total int) int {
	at := slices.Index(l.loadHosts, l.self)
	if at < 0 {
		return 0
	}
	return total*(at+1)/len(l.loadHosts) - total*at/len(l.loadHosts)
}

func (l layout) hasLoad() bool { return slices.Contains(l.loadHosts, l.self) }

// isFirst reports whether this host imports the catalogue and measures the voters.
func (l layout) isFirst() bool { return l.self == l.loadHosts[0] }

func (l layout) hostOf(id member.ID) string {
	if int(id) <= len(l.voterHosts) {
		return l.voterHosts[id-1]
	}
	return l.loadHosts[int(id)%len(l.loadHosts)]
}

// members has the voters first.
func (l layout) members() (all []member.Member) {
	for id := member.ID(1); int(id) <= *voters+*origins; id++ {
		address := func(offset int) string { return net.JoinHostPort(l.hostOf(id), strconv.Itoa(*port+2*int(id)+offset)) }
		all = append(all, member.Member{ID: id, Host: id.String(), PeerAddr: address(0), URL: "http://" + address(1)})
	}
	return all
}

// secretSetting names the variable of the environment that gives every host the same secret.
const secretSetting = "WICK_LEADER_SECRET"

func readSecret() (secret peer.Secret, err error) {
	if *hosts == "" {
		return peer.NewSecret(), nil
	}
	if err := secret.UnmarshalText([]byte(os.Getenv(secretSetting))); err != nil {
		return secret, fmt.Errorf("%s: %w", secretSetting, err)
	}
	return secret, nil
}

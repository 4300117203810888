package clusterfile

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// portsPerNode is one for viewers and operators, and the next for peers.
const portsPerNode = 2

// OnLoopback lays out nodes on this machine, dealt in turn to the labels h1 to h<hosts>.
func OnLoopback(nodes, hosts, firstPort int) ([]member.Member, error) {
	if err := checkSize(nodes); err != nil {
		return nil, err
	}
	if hosts < 1 || hosts > nodes {
		return nil, fmt.Errorf("%d nodes need from 1 to %d hosts, not %d", nodes, nodes, hosts)
	}
	members, err := OnMachine("", "127.0.0.1", nodes, firstPort)
	for i := range members {
		members[i].ID, members[i].Host = member.ID(i+1), "h"+strconv.Itoa(i%hosts+1)
	}
	return members, err
}

// OnMachines lays out so many nodes on each machine. A machine's name is both its address and its label.
// It may end in "@" and its zone.
func OnMachines(names []string, nodesEach, firstPort int) (members []member.Member, err error) {
	for _, name := range names {
		host, zone, err := CutZone(name)
		if err != nil {
			return nil, err
		}
		here, err := OnMachine(host, host, nodesEach, firstPort)
		if err != nil {
			return nil, err
		}
		for _, m := range here {
			m.ID, m.Zone = member.ID(len(members)+1), zone
			members = append(members, m)
		}
	}
	return members, checkSize(len(members))
}

// OfNodes lays out nodes that are described one by one, as in "n4=delta:8400". One with no port has the given one.
func OfNodes(nodes []string, defaultPort int) (members []member.Member, err error) {
	for _, node := range nodes {
		m, err := parseNode(node, defaultPort)
		if err != nil {
			return nil, fmt.Errorf("%q: %w; describe every node as in n4=delta:8400", node, err)
		}
		members = append(members, m)
	}
	sortByID(members)
	return members, checkSize(len(members))
}

func parseNode(node string, port int) (member.Member, error) {
	node, zone, err := CutZone(node)
	if err != nil {
		return member.Member{}, err
	}
	name, host, _ := strings.Cut(node, "=")
	id, err := member.ParseID(name)
	if err != nil {
		return member.Member{}, err
	}
	if before, digits, err := net.SplitHostPort(host); err == nil {
		host = before
		port, err = strconv.Atoi(digits)
		if err != nil {
			return member.Member{}, fmt.Errorf("%q is not a port", digits)
		}
	}
	alone, err := OnMachine(host, host, 1, port)
	if err != nil {
		return member.Member{}, err
	}
	alone[0].ID, alone[0].Zone = id, zone
	return ParseMember(Describe(alone[0]))
}

func sortByID(members []member.Member) {
	slices.SortFunc(members, func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) })
}

// Renumber gives nodes the ids that they have in an existing cluster, and puts them in that order.
func Renumber(members []member.Member, ids []string) (err error) {
	if len(ids) != len(members) {
		return fmt.Errorf("%d nodes need as many ids, not %d", len(members), len(ids))
	}
	for i, id := range ids {
		members[i].ID, err = member.ParseID(id)
		if err != nil {
			return err
		}
	}
	sortByID(members)
	return nil
}

// OnMachine lays out one machine's nodes. They have no ids yet.
func OnMachine(host, address string, nodes, firstPort int) ([]member.Member, error) {
	if nodes < 1 || nodes > MaxNodes {
		return nil, fmt.Errorf("a machine has from 1 to %d nodes", MaxNodes)
	}
	if highest := math.MaxUint16 + 1 - nodes*portsPerNode; firstPort < 1 || firstPort > highest {
		return nil, fmt.Errorf("with %d nodes on a machine, the first port must be from 1 to %d", nodes, highest)
	}
	members := make([]member.Member, nodes)
	for i := range members {
		port := firstPort + i*portsPerNode
		members[i] = member.Member{
			Host:     host,
			URL:      "http://" + net.JoinHostPort(address, strconv.Itoa(port)),
			PeerAddr: net.JoinHostPort(address, strconv.Itoa(port+1)),
		}
	}
	return members, nil
}

// ListenAddress is where a node listens so that it can be reached at the advertised address.
// An IP address or localhost is used as it is. Any other name means every interface, because a
// machine often resolves its own name to loopback. A bind that is not empty overrides both.
func ListenAddress(advertised, bind string) string {
	host, port, _ := net.SplitHostPort(advertised)
	isDNSName := host != "localhost" && net.ParseIP(host) == nil
	if bind != "" || isDNSName {
		host = bind
	}
	return net.JoinHostPort(host, port)
}

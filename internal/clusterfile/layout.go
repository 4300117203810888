package clusterfile

import (
	"fmt"
	"math"
	"net"
	"strconv"

	"github.com/wick-cluster/wick/internal/member"
)

// portsPerNode is one for viewers and operators, and the next for peers.
const portsPerNode = 2

// Place is the member that runs as a machine's nth node, counting from 0, when its ports begin at firstPort.
func Place(id member.ID, host, address string, firstPort, nth int) member.Member {
	port := firstPort + nth*portsPerNode
	return member.Member{
		ID:       id,
		Host:     host,
		URL:      "http://" + net.JoinHostPort(address, strconv.Itoa(port)),
		PeerAddr: net.JoinHostPort(address, strconv.Itoa(port+1)),
	}
}

// OnLoopback lays out nodes on this machine, dealt in turn to the labels h1 to h<hosts>.
func OnLoopback(nodes, hosts, firstPort int) ([]member.Member, error) {
	if err := checkLayout(nodes, nodes, firstPort); err != nil {
		return nil, err
	}
	if hosts < 1 || hosts > nodes {
		return nil, fmt.Errorf("%d nodes need from 1 to %d hosts, not %d", nodes, nodes, hosts)
	}
	members := make([]member.Member, nodes)
	for i := range members {
		members[i] = Place(member.ID(i+1), "h"+strconv.Itoa(i%hosts+1), "127.0.0.1", firstPort, i)
	}
	return members, nil
}

// OnMachines lays out so many nodes on each machine. A machine's name is both its address and its label.
func OnMachines(names []string, nodesEach, firstPort int) ([]member.Member, error) {
	if err := checkLayout(len(names)*min(nodesEach, MaxNodes+1), nodesEach, firstPort); err != nil {
		return nil, err
	}
	var members []member.Member
	for _, name := range names {
		for nth := range nodesEach {
			members = append(members, Place(member.ID(len(members)+1), name, name, firstPort, nth))
		}
	}
	return members, nil
}

func checkLayout(nodes, nodesEach, firstPort int) error {
	if err := checkSize(nodes); err != nil {
		return err
	}
	if highest := math.MaxUint16 + 1 - nodesEach*portsPerNode; firstPort < 1 || firstPort > highest {
		return fmt.Errorf("with %d nodes on a machine, the first port must be from 1 to %d", nodesEach, highest)
	}
	return nil
}

// ListenAddress is where a node listens so that it can be reached at the advertised address.
// An IP address or localhost is used as it is. Any other name means every interface, because a
// machine often resolves its own name to loopback. A bind that is not empty overrides both.
func ListenAddress(advertised, bind string) string {
	host, port, _ := net.SplitHostPort(advertised)
	if bind != "" || (host != "localhost" && net.ParseIP(host) == nil) {
		host = bind
	}
	return net.JoinHostPort(host, port)
}

//go:build linux

package harness

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
)

// Filter loses packets between nodes, so that their TCP has to cope. It exists only in a network
// namespace of the process's own, and tells the nodes' sockets apart by group id.
type Filter struct{ peerPorts string }

const firstGroup = 60_000

// ErrSharedNetwork means that the process must first run itself again with CLONE_NEWNET.
var ErrSharedNetwork = errors.New("packets are filtered only in a fresh network namespace")

// NewFilter brings a fresh network namespace up. No interface may be up yet, so that no rule can touch anybody else.
func NewFilter() (*Filter, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		return nil, ErrSharedNetwork
	}
	return &Filter{}, Run("", "ip", "link", "set", "lo", "up")
}

// Enrol gives each node its group id, which it takes at its next Start.
func (f *Filter) Enrol(nodes []*Node) {
	for i, n := range nodes {
		n.Group = uint32(firstGroup + i)
	}
	f.peerPorts = list(nodes, peerPort)
}

// lossRules recognise a connection that a victim dialled by the next packet that it sends on it. They drop
// packets as they come in, since TCP would be told of one that is dropped on its way out.
const lossRules = `table ip loss {
	set dialled { type inet_service . inet_service; flags dynamic; }
	chain out {
		type filter hook output priority 0;
		meta skgid { %[1]s } tcp dport { %[3]s } add @dialled { tcp sport . tcp dport }
	}
	chain lose { numgen random mod 100 <= %[4]d drop; }
	chain in {
		type filter hook input priority 0;
		tcp sport { %[2]s } goto lose
		tcp dport { %[2]s } goto lose
		tcp sport . tcp dport @dialled goto lose
		tcp dport . tcp sport @dialled goto lose
	}
}
`

// Lose drops 1 to 100 percent of the packets between some nodes and their peers, each way, until Mend.
// Viewers still reach them.
func (f *Filter) Lose(percent int, victims ...*Node) error {
	groups := list(victims, func(n *Node) string { return fmt.Sprint(n.Group) })
	return Run(fmt.Sprintf(lossRules, groups, list(victims, peerPort), f.peerPorts, percent-1), "nft", "-f", "-")
}

// Mend undoes Lose.
func (*Filter) Mend() error { return Run("", "nft", "delete", "table", "ip", "loss") }

// UseEthernetPackets makes packets as small as a real network's, so that a loss costs as much.
func (*Filter) UseEthernetPackets() error {
	return Run("", "ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1")
}

func peerPort(n *Node) string { return n.PeerAddr[strings.LastIndexByte(n.PeerAddr, ':')+1:] }

func list(nodes []*Node, item func(*Node) string) string {
	var items []string
	for _, n := range nodes {
		items = append(items, item(n))
	}
	return strings.Join(items, ", ")
}

// Run runs a program on some input, and gives its output in any error.
func Run(input, name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

package local

import (
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/tcp"
)

// prepare checks a new machine's ports. It founds the cluster only if this run has drawn its secret,
// since no earlier cluster can have that.
func (m *machine) prepare() error {
	if !HasLogs(m.Dir) {
		if err := CheckPorts(m.members, m.Bind); err != nil {
			return err
		}
	}
	if err := m.checkIDs(); err != nil {
		return err
	}
	if exists(m.ClusterFile) {
		m.explainWait()
		return nil
	}
	if err := m.cluster.Save(m.ClusterFile); err != nil {
		return err
	}
	founder := m.members[0]
	return raft.Found(m.folder(founder), founder.ID, m.members)
}

// checkIDs notices a replacement for a lost cluster file that calls the nodes by other ids. They would
// start on empty folders, beside the one that the operator has taken the old file's mark off.
func (m *machine) checkIDs() error {
	if !slices.ContainsFunc(m.members, func(self member.Member) bool { return !hasLog(m.folder(self)) }) {
		return nil
	}
	folders, err := os.ReadDir(m.Dir)
	for _, folder := range folders {
		name, path := folder.Name(), m.path(folder.Name())
		runsHere := slices.ContainsFunc(m.members, func(self member.Member) bool { return self.ID.String() == name })
		marks, _ := fs.Glob(os.DirFS(path), "cluster-*") // the pattern is sound
		if hasLog(path) && len(marks) == 0 && !runsHere && !dirlock.WasRemoved(path) {
			return fmt.Errorf(`%s has a ledger, but the cluster file has no %s on this machine: `+
				`write the files again with "wick init --ids", or move that folder away`, path, name)
		}
	}
	return err
}

// HasLogs reports whether any node in a data folder has a Raft log, and so has run before.
func HasLogs(dir string) bool {
	folders, _ := os.ReadDir(dir) // one that is missing has none
	return slices.ContainsFunc(folders, func(folder os.DirEntry) bool { return hasLog(filepath.Join(dir, folder.Name())) })
}

func hasLog(folder string) bool {
	_, err := os.Stat(filepath.Join(folder, raft.LogDir))
	return err == nil
}

// CheckPorts tries the nodes' addresses, so that none is fixed for good that can't be used.
func CheckPorts(nodes []member.Member, bind string) error {
	for _, m := range nodes {
		for _, advertised := range []string{strings.TrimPrefix(m.URL, "http://"), m.PeerAddr} {
			if _, err := net.ResolveTCPAddr("tcp", advertised); err != nil {
				return err
			}
			listener, err := tcp.Listen(clusterfile.ListenAddress(advertised, bind))
			if err != nil {
				return fmt.Errorf("%w (see --port and --bind)", err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

// explainWait says what to do if the nodes are about to wait for an operator.
func (m *machine) explainWait() {
	kept := 0
	for _, self := range m.members {
		if hasLog(m.folder(self)) {
			kept++
		}
	}
	switch {
	case m.Host == "" && 2*kept < len(m.members):
		fmt.Fprintf(m.Notes, `Only %d of the %d node folders are left, so the cluster waits. To go on from what is left,
leave this running and run "wick recover --cluster %s". To begin again, stop it and delete %s.
`, kept, len(m.members), m.ClusterFile, m.Dir)
	case kept == 0 && !m.Joined:
		fmt.Fprint(m.Notes, `This machine is empty, so it waits for the cluster to call. A machine that "wick join" added
needs nothing more. Only if the whole cluster is new, start every machine, and then run
"wick found --cluster FILE" once, with the operator's file.
`)
	}
}

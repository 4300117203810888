package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/tcp"
)

func joinCommand() *cobra.Command {
	var (
		run             runFlags
		server, address string
		zone            string
		nodes, port     int
		replace         []string
		elsewhere       bool
	)
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Add a machine to a running cluster",
		Long: `Add a machine's nodes to a running cluster, list them in the operator's cluster file, and write the
machine's own file beside that.

With --remote, that is all. Copy the machine's file to it, and run "wick up --cluster FILE --host NAME"
there, so that it never has the cluster's secret. Without --remote, the nodes are this machine's, and
run in the foreground from the operator's file. This command then also starts them again.

A machine that takes over a dead one's name and addresses needs no joining: run "wick up"
on it. One that was removed joins again, under new ids, once its nodes' folders are deleted.`,
		Example: `  wick join --cluster wick.cluster --host delta --remote
  wick join --cluster wick.cluster --host delta --data /var/lib/wick
  wick join --cluster wick.cluster --host delta --replace n3`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	run.add(flags)
	flags.StringVar(&address, "address", "", "name or IP `ADDRESS` at which the others reach this machine (default --host)")
	flags.StringVar(&zone, "zone", "", "the machine's `ZONE`; needed if the other hosts have one")
	flags.IntVar(&nodes, "nodes", 1, "nodes on this machine")
	flags.IntVar(&port, "port", local.DefaultPort, "first port; each node takes two")
	flags.StringSliceVar(&replace, "replace", nil, "first remove these dead nodes, by `ID`; repair replaces their copies")
	flags.StringVar(&server, "server", "", "`URL` of any node (default a member in the cluster file)")
	flags.BoolVar(&elsewhere, "remote", false, "the machine is another one: only add its nodes, and write its file")
	requireFlags(cmd, "cluster", "host")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := run.config(cmd)
		if err != nil {
			return err
		}
		newcomers, err := clusterfile.OnMachine(cfg.Host, cmp.Or(address, cfg.Host), nodes, port)
		if err != nil {
			return err
		}
		file, err := clusterfile.LoadOperators(cfg.ClusterFile)
		if err != nil {
			return err
		}
		if elsewhere && file.Shared {
			return errors.New(`the machines of this cluster still share one file: run "wick secret rotate" first`)
		}
		if err := clusterfile.CheckZone(zone); err != nil {
			return err
		}
		for i := range newcomers {
			newcomers[i].Zone = zone
		}
		isUnplaced := zone == "" && !slices.Contains(file.Hosts(), cfg.Host)
		if isUnplaced && len(replace) > 0 && len(member.Zones(file.Members)) > 0 { // the cluster would refuse it only after the removals
			return fmt.Errorf("nothing was changed, since the other hosts have zones: give that of %s with --zone", cfg.Host)
		}
		lacksTLS, othersArchive := false, ""
		// Nodes that have joined start without asking: the cluster may need them for its majority.
		replacesOne := slices.ContainsFunc(file.Members, func(m member.Member) bool { return slices.Contains(replace, m.ID.String()) })
		if elsewhere || replacesOne || !listsAll(file, newcomers) || wereRemoved(cmd.Context(), file, cfg, server) {
			if !elsewhere {
				if err := local.CheckPorts(newcomers, cfg.Bind); err != nil {
					return err
				}
			}
			// A member that the file can't list could never start.
			if err := file.Save(cfg.ClusterFile); err != nil {
				return fmt.Errorf("nothing was changed, since the new nodes can't be written into the cluster file; give a copy that is writable: %w", err)
			}
			client, err := (&remote{server: server, clusterFile: cfg.ClusterFile}).connect(cmd.Context())
			if err != nil {
				return err
			}
			lacksTLS = !flags.Changed("tls-cert") && speaksTLS(cmd.Context(), client.Server())
			if lacksTLS && !elsewhere {
				return errors.New(`nothing was changed, since this node would take tokens in clear that the others refuse: give --tls-cert and --tls-key, or --tls-cert ""`)
			}
			if cluster, err := client.Cluster(cmd.Context()); err == nil { // enrol reports a failure
				othersArchive = archiveFlag(cluster)
			}
			if err := enrol(cmd, client, file, newcomers, replace); err != nil {
				return err
			}
			if err := saveJoined(file, cfg); err != nil {
				return err
			}
		}
		if elsewhere {
			own := clusterfile.MachinePath(cfg.ClusterFile, cfg.Host)
			command := append([]string{"wick", "up", "--cluster", own, "--host", cfg.Host}, cfg.NodeFlags...)
			if othersArchive != "" && !flags.Changed("archive") {
				command = append(command, "--archive", othersArchive)
			}
			if lacksTLS {
				command = append(command, "--tls-cert", "CERT_FILE", "--tls-key", "KEY_FILE")
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to the machine, and run there:\n\n  %s\n", own, forShell(command))
			return nil
		}
		cfg.Joined = true
		runOnUnattended(cmd)
		return local.Up(cmd.Context(), cfg)
	}
	return cmd
}

// speaksTLS reports whether the node at a URL has a certificate, whoever has signed that.
func speaksTLS(ctx context.Context, server string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, address, _ := strings.Cut(server, "://")
	conn, err := tcp.Default.Dial(ctx, &net.Dialer{}, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	host, _, _ := net.SplitHostPort(address) // it has just been dialled
	err = tls.Client(conn, &tls.Config{ServerName: host}).HandshakeContext(ctx)
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	return err == nil || unverified
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// forShell writes a command so that it can be pasted.
func forShell(command []string) string {
	var words []string
	for _, word := range command {
		if !plainWord.MatchString(word) {
			word = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// saveJoined writes the operator's file and the new machine's. While the secret is shared, a machine can't do without it.
func saveJoined(file *clusterfile.File, cfg local.Config) error {
	if err := file.Save(cfg.ClusterFile); err != nil || file.Shared {
		return err
	}
	return file.SaveMachines(cfg.ClusterFile, cfg.Host)
}

// wereRemoved reports whether the file lists a node here whose folder is gone, and which the cluster no longer has.
// While the folder is there, a supervisor that runs this command again must not undo the removal.
func wereRemoved(ctx context.Context, file *clusterfile.File, cfg local.Config, server string) bool {
	wiped := slices.DeleteFunc(slices.Clone(file.Members), func(m member.Member) bool {
		_, err := os.Lstat(filepath.Join(cfg.Dir, m.ID.String()))
		return m.Host != cfg.Host || err == nil
	})
	if len(wiped) == 0 {
		return false
	}
	client, err := (&remote{server: server, clusterFile: cfg.ClusterFile}).connect(ctx)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	cluster, err := client.Cluster(ctx)
	return err == nil && cluster.Unready == "" && !slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool {
		return n.Host == cfg.Host && slices.ContainsFunc(file.Members, func(m member.Member) bool { return m.ID.String() == n.ID })
	})
}

func listsAll(file *clusterfile.File, newcomers []member.Member) bool {
	for _, m := range newcomers {
		isListed := func(listed member.Member) bool {
			return listed.Host == m.Host && listed.PeerAddr == m.PeerAddr && listed.Zone == cmp.Or(m.Zone, listed.Zone)
		}
		if !slices.ContainsFunc(file.Members, isListed) {
			return false
		}
	}
	return true
}

// enrol removes the dead nodes, adds the new ones, and gives the file the members that the cluster then has.
func enrol(cmd *cobra.Command, client *api.Client, file *clusterfile.File, newcomers []member.Member, dead []string) error {
	err := forEach(cmd, dead, "Removed %s.\n", func(ctx context.Context, id string) error { return client.RemoveNode(ctx, id, true) })
	if err != nil {
		return err
	}
	if len(dead) > 0 {
		adviseAfterRemoval(cmd, client, true)
	}
	for _, m := range newcomers {
		added, err := client.AddNode(cmd.Context(), api.Member{Host: m.Host, Zone: m.Zone, URL: m.URL, PeerAddr: m.PeerAddr})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is a member, at %s.\n", added.ID, added.URL)
	}
	cluster, err := client.Cluster(cmd.Context())
	if err != nil {
		return err
	}
	return adoptMembers(file, cluster)
}

// adoptMembers replaces a file's members with the cluster's.
func adoptMembers(file *clusterfile.File, cluster api.Cluster) (err error) {
	var listed []api.Member
	file.Joins = map[string]string{}
	for _, n := range cluster.Nodes {
		listed = append(listed, n.Member)
		if n.Join != "" {
			file.Joins[n.ID] = n.Join
		}
	}
	file.Members, err = clusterfile.ParseMembers(listed)
	return err
}

// archiveFlag is the --archive that a new node needs, which is none if the cluster has the setting.
func archiveFlag(c api.Cluster) string {
	if slices.ContainsFunc(c.Settings, func(s api.Setting) bool { return s.Name == "archive" && s.From == api.FromCluster }) {
		return ""
	}
	return c.Room.Archive
}

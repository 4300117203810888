package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// runFlags are the flags of the commands that run this machine's nodes.
type runFlags struct {
	cfg    local.Config
	passed nodeFlags
}

func (f *runFlags) add(flags *pflag.FlagSet) {
	flags.IntVar(&f.cfg.Slots, "slots", 0, "encodes that a node runs at once (default cores / nodes, at least 1)")
	flags.StringVar(&f.cfg.Dir, "data", "./wick-data", "`DIR` that holds one folder a node, and cluster.json")
	flags.StringVar(&f.cfg.ClusterFile, "cluster", "", "cluster `FILE` from \"wick init\"")
	flags.StringVar(&f.cfg.Host, "host", "", "this machine's `NAME` in the cluster file")
	flags.BoolVar(&f.cfg.NoStart, "no-start", false, "only prepare the folders, for a supervisor to run \"wick node\"")
	f.passed.add(flags)
}

// config checks the flags, so that a bad one is reported once and not by every node.
func (f *runFlags) config(cmd *cobra.Command) (cfg local.Config, err error) {
	cfg = f.cfg
	if cmd.Flags().Changed("slots") {
		if err := checkSlots(cfg.Slots); err != nil {
			return cfg, err
		}
	}
	if err := f.passed.configure(&node.Config{}, io.Discard); err != nil {
		return cfg, err
	}
	cfg.NodeFlags, cfg.Bind = f.passed.argv(), f.passed.bind
	cfg.Notes = cmd.ErrOrStderr()
	cfg.Progress = newProgress(cmd.ErrOrStderr(), "sources probed").showImport
	cfg.Ready = func(manifest local.Manifest, client *api.Client) { announce(cmd, f.cfg, manifest, client) }
	system := systemOf(cmd.Context())
	cfg.Launch = system.Launch
	cfg.Executable, err = system.Program()
	return cfg, err
}

func upCommand() *cobra.Command {
	var (
		run                runFlags
		nodes, hosts, port int
		zones              int
		profile            media.StandIn
		catalogPath        string
	)
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine",
		Long: `Start a cluster on this machine, one process a node, and stay in the foreground until
SIGINT or SIGTERM stops them all. A node that dies is not restarted. Run again on the same
--data, it brings the same cluster back. It ends by itself once all its nodes have been removed.

With --cluster and --host, start this machine's nodes of a cluster that "wick init" described.
Such a cluster begins only with "wick found".`,
		Example: `  wick up
  wick up --catalog ~/Videos --prewarm off
  wick up --cluster wick.alpha.cluster --host alpha --data /var/lib/wick`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVar(&nodes, "nodes", local.DefaultNodes, "node processes")
	flags.IntVar(&hosts, "hosts", 0, "spread the nodes over this many host labels, or failure domains (default one a node)")
	flags.IntVar(&zones, "zones", 0, "spread the hosts over this many zones (default none, or those that the cluster has)")
	flags.IntVar(&port, "port", local.DefaultPort, "first port; each node takes two")
	flags.StringVar(&catalogPath, "catalog", "", "import this CSV `FILE`, or folder of videos, before reporting ready (default a demo catalogue, for a new cluster)")
	ignored := addIgnoreColumnFlag(cmd)
	addProfileFlags(cmd, &profile)
	flags.Bool("rejoin", false, "")
	_ = flags.MarkDeprecated("rejoin", "an empty node always waits to rejoin") // fails only for an unknown flag
	run.add(flags)
	cmd.MarkFlagsMutuallyExclusive("catalog", "no-start")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if flags.Changed("cluster") != flags.Changed("host") {
			return errors.New("give both --cluster and --host, or for a cluster on this machine alone give neither, and unset WICK_CLUSTER and WICK_HOST")
		}
		cfg, err := run.config(cmd)
		if err != nil {
			return err
		}
		cfg.Shape = local.Shape{
			Nodes: ifGiven(flags, "nodes", nodes), Hosts: ifGiven(flags, "hosts", hosts), Port: ifGiven(flags, "port", port),
			Burn: ifGiven(flags, "burn", profile.Burn), BytesScale: ifGiven(flags, "bytes-scale", profile.BytesScale),
			Prices: ifGiven(flags, "prices", profile.Prices), Zones: ifGiven(flags, "zones", zones),
		}
		if catalogPath != "" {
			if err := useCatalog(cmd, catalogPath, *ignored, &cfg); err != nil {
				return err
			}
		}
		runOnUnattended(cmd)
		return local.Up(cmd.Context(), cfg)
	}
	return cmd
}

// useCatalog has the cluster import a catalogue. Of a folder or a prefix, it takes what it can.
func useCatalog(cmd *cobra.Command, path string, ignored []string, cfg *local.Config) error {
	in, err := readCatalog(cmd.Context(), path, cmd.InOrStdin(), isFolder(path), ignored)
	if errors.Is(err, catalog.ErrNoTitles) {
		fmt.Fprintf(cfg.Notes, "Nothing is imported: %s lists no titles.\n", path)
		cfg.NoDemo = true
		return nil
	}
	if err != nil {
		// A library that has gone missing must not keep a cluster from serving what it has saved. Nor must a column
		// that an earlier release passed over: an upgrade starts this program with the old command line.
		info, missing := os.Stat(path)
		isFile := missing == nil && !info.IsDir()
		_, hasUnknownColumns := errors.AsType[*catalog.UnknownColumnsError](err)
		isThere := isFile || path == "-"
		isMalformed := isThere && !hasUnknownColumns
		if !local.HasLogs(cfg.Dir) || isMalformed {
			return err
		}
		fmt.Fprintf(cfg.Notes, "Nothing is imported: %v\n", err)
		return nil
	}
	in.SkipBad = in.listed
	cfg.Catalog = &in.Catalog
	cfg.Imported = func(result api.ImportResult) {
		in.printNotes(cmd.ErrOrStderr(), result)
		if len(result.Taken)+result.Skipped+result.Differing+len(in.unlisted) > 0 {
			in.printResult(cmd.ErrOrStderr(), result)
		}
	}
	return nil
}

func announce(cmd *cobra.Command, cfg local.Config, manifest local.Manifest, client *api.Client) {
	out, server, clusterFile := cmd.OutOrStdout(), manifest.Nodes[0].URL, cfg.ClusterFile
	if clusterFile == "" {
		clusterFile = filepath.Join(cfg.Dir, local.ClusterFileName)
	}
	fmt.Fprintf(out, "wick is ready, with %s here. Ctrl-C stops it.\n\n", count(len(manifest.Nodes), "node"))
	if client == nil {
		fmt.Fprintf(out, "  Page    %s/\n", server)
		return
	}
	if cluster, err := client.Cluster(cmd.Context()); err == nil && cluster.AwaitsServe != nil {
		fmt.Fprintf(out, "%s\n\n", cluster.AwaitsServe.Advice())
	} else if err == nil && cluster.AwaitsRestore {
		fmt.Fprintf(out, "It was recovered, and %s.\n\n", awaitsRestore)
	}
	state := url.Values{}
	if page, err := client.Titles(cmd.Context(), "", 1); err == nil && len(page.Titles) > 0 {
		id := page.Titles[0].ID
		state.Set("title", id)
		short := "/titles/" + id + "/master-360p.m3u8" // at master.m3u8 this would count as a viewer
		if api.HasStatus(client.Call(cmd.Context(), http.MethodHead, short, nil, nil), http.StatusForbidden) {
			fmt.Fprintf(out, "  Play    the URL from: %s sign %s --cluster %s\n", os.Args[0], id, clusterFile)
		} else {
			fmt.Fprintf(out, "  Play    %s/titles/%s/master.m3u8\n", server, id)
		}
	}
	if isTerminal(out) { // and not a log
		state.Set("token", manifest.Token)
	}
	fmt.Fprintf(out, "  Page    %s/#%s\n", server, state.Encode())
	fmt.Fprintf(out, "  Status  %s status --cluster %s\n", os.Args[0], clusterFile)
	fmt.Fprintf(out, "  Token   in %s\n", filepath.Join(cfg.Dir, local.ManifestName))
}

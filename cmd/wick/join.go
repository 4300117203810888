package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/api"
	"github.com/wick-cluster/wick/internal/clusterfile"
	"github.com/wick-cluster/wick/internal/local"
	"github.com/wick-cluster/wick/internal/member"
)

func joinCommand() *cobra.Command {
	var (
		run             runFlags
		server, address string
		nodes, port     int
		replace         []string
	)
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Add this machine to a running cluster",
		Long: `Add this machine's nodes to a running cluster, write them into this copy of the cluster file,
and run them in the foreground as "wick up" does. From then on, "wick up --cluster FILE --host NAME"
starts them, and so does this command again.

A machine that takes over a dead one's name and addresses needs no joining: run "wick up" on it.`,
		Example: `  wick join --cluster wick.cluster --host delta --data /var/lib/wick
  wick join --cluster wick.cluster --host delta --replace n3`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	run.add(flags)
	flags.StringVar(&address, "address", "", "name or IP `ADDRESS` at which the others reach this machine (default --host)")
	flags.IntVar(&nodes, "nodes", 1, "nodes on this machine")
	flags.IntVar(&port, "port", local.DefaultPort, "first port; each node takes two")
	flags.StringSliceVar(&replace, "replace", nil, "first remove these dead nodes, by `ID`; repair replaces their copies")
	flags.StringVar(&server, "server", "", "`URL` of any node (default a member in the cluster file)")
	requireFlags(cmd, "cluster", "host")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		cfg, err := run.config(cmd)
		if err != nil {
			return err
		}
		newcomers, err := clusterfile.OnMachine(cfg.Host, cmp.Or(address, cfg.Host), nodes, port)
		if err != nil {
			return err
		}
		if err := checkFree(newcomers, run.passed.bind); err != nil {
			return err
		}
		client, err := (&remote{server: server, clusterFile: cfg.ClusterFile}).connect(ctx)
		if err != nil {
			return err
		}
		for _, id := range replace {
			if err := client.RemoveNode(ctx, id, true); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Removed %s.\n", id)
		}
		for _, m := range newcomers {
			request := clusterfile.Describe(m)
			request.ID = ""
			added, err := client.AddNode(ctx, request)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a member, at %s.\n", added.ID, added.URL)
		}
		if err := refreshMembers(ctx, client, cfg.ClusterFile); err != nil {
			return err
		}
		cfg.Rejoin = true
		return local.Up(ctx, cfg)
	}
	return cmd
}

// checkFree keeps a mistyped address or a taken port from adding a member that can't start.
func checkFree(nodes []member.Member, bind string) error {
	for _, m := range nodes {
		for _, advertised := range []string{strings.TrimPrefix(m.URL, "http://"), m.PeerAddr} {
			_, unknown := net.ResolveTCPAddr("tcp", advertised)
			listener, err := net.Listen("tcp", clusterfile.ListenAddress(advertised, bind))
			if err == nil {
				err = listener.Close()
			}
			if err := errors.Join(unknown, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// refreshMembers writes the cluster's present members into a cluster file.
func refreshMembers(ctx context.Context, client *api.Client, path string) error {
	cluster, err := client.Cluster(ctx)
	if err != nil {
		return err
	}
	file, err := clusterfile.Load(path)
	if err != nil {
		return err
	}
	file.Members = make([]member.Member, len(cluster.Nodes))
	for i, n := range cluster.Nodes {
		if file.Members[i], err = clusterfile.ParseMember(n.Member); err != nil {
			return err
		}
	}
	return file.Save(path)
}

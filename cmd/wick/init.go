package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func initCommand() *cobra.Command {
	var (
		file            clusterfile.File
		path            string
		nodesEach, port int
	)
	cmd := &cobra.Command{
		Use:   "init MACHINE...",
		Short: "Describe a new cluster that spans machines",
		Long: `Write the cluster file of a new cluster. Each MACHINE is a name or IP address at which the
others reach it, and is one failure domain. Copy the file to every machine, and run
"wick up --cluster FILE --host MACHINE" there. Then run "wick found --cluster FILE" once.

The file holds the cluster's secret: whoever has it controls the cluster.`,
		Example: "  wick init alpha beta gamma --nodes-per-host 4",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&path, "cluster", local.ClusterFileName, "`FILE` to write")
	flags.IntVar(&nodesEach, "nodes-per-host", 1, "nodes on each machine")
	flags.IntVar(&port, "port", local.DefaultPort, "first port on each machine; each node takes two")
	flags.BoolVar(&file.Public, "public", false, publicUsage)
	addProfileFlags(flags, &file.Profile.Burn, &file.Profile.BytesScale)

	cmd.RunE = func(cmd *cobra.Command, machines []string) (err error) {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and a new secret would lock its cluster out: name another file with --cluster", path)
		}
		if file.Members, err = clusterfile.OnMachines(machines, nodesEach, port); err != nil {
			return err
		}
		file.Secret = peer.NewSecret()
		if err := file.Save(path); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s: %s on %s. Copy it to each, keep it private, and run there:\n\n  wick up --cluster %s --host MACHINE\n\nThen run, once and on any of them:\n\n  wick found --cluster %s\n",
			path, count(len(file.Members), "node"), count(len(machines), "machine"), path, path)
		return nil
	}
	return cmd
}

func addProfileFlags(flags *pflag.FlagSet, burn, bytesScale *float64) {
	flags.Float64Var(bytesScale, "bytes-scale", 1, "stand-in encoder: multiplies bitrates")
	flags.Float64Var(burn, "burn", 1, "stand-in encoder: the share of an encode's time that burns CPU")
}

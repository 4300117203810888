package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func initCommand() *cobra.Command {
	var (
		file            clusterfile.File
		path            string
		nodesEach, port int
		ids             []string
	)
	cmd := &cobra.Command{
		Use:   "init MACHINE...",
		Short: "Describe a new cluster that spans machines",
		Long: `Write the cluster files of a new cluster: one for you, and one for each machine. A MACHINE is a
name or IP address at which the others reach it, and is one failure domain. Write MACHINE@ZONE to
put it in a zone: each segment then has its copies in two zones.

Your file holds the cluster's secret, and whoever has it controls the cluster. A machine's file holds
only the keys of that machine's nodes. Copy each to its machine, and run
"wick up --cluster FILE --host MACHINE" there. Then run "wick found" once, with your own file.

If the machines differ in their nodes or ports, describe each node instead, as ID=MACHINE:PORT. That
also writes new files for a cluster that has lost its own.`,
		Example: `  wick init alpha beta gamma --nodes-per-host 4
  wick init alpha@east beta@west gamma@north
  wick init n1=alpha n2=beta n4=delta:8400 n5=delta:8402`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&path, "cluster", local.ClusterFileName, "your `FILE` to write; the machines' go beside it")
	flags.IntVar(&nodesEach, "nodes-per-host", 1, "nodes on each machine")
	flags.IntVar(&port, "port", local.DefaultPort, "first port on each machine; each node takes two")
	flags.StringSliceVar(&ids, "ids", nil, "for a cluster that has lost its files: each node's `ID`, in the order of the machines")
	flags.BoolVar(&file.Public, "public", false, publicUsage)
	addProfileFlags(cmd, &file.Profile)

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		switch {
		case !slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, "=") }):
			file.Members, err = clusterfile.OnMachines(args, nodesEach, port)
		case ids != nil || flags.Changed("nodes-per-host"):
			err = errors.New("each argument is one node with its id, so leave out --ids and --nodes-per-host")
		default:
			file.Members, err = clusterfile.OfNodes(args, port)
		}
		if err == nil && ids != nil {
			err = clusterfile.Renumber(file.Members, ids)
		}
		if err != nil {
			return err
		}
		machines := file.Hosts()
		paths := []string{path}
		for _, host := range machines {
			paths = append(paths, clusterfile.MachinePath(path, host))
		}
		for _, taken := range paths {
			if _, err := os.Lstat(taken); err == nil {
				return fmt.Errorf("%s exists, and a new secret would lock its cluster out: name another file with --cluster", taken)
			}
		}
		file.Secret, file.Created = peer.NewSecret(), time.Now().UTC()
		if err := file.Save(path); err != nil {
			return err
		}
		if err := file.SaveMachines(path, machines...); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Wrote %s: %s on %s. Keep it private, and off the machines.\nCopy each machine's own file to it, and run there:\n\n",
			path, count(len(file.Members), "node"), count(len(machines), "machine"))
		for _, host := range machines {
			fmt.Fprintf(out, "  wick up --cluster %s --host %s\n", clusterfile.MachinePath(path, host), host)
		}
		fmt.Fprintf(out, "\nThen run here, once:\n\n  wick found --cluster %s\n", path)
		return nil
	}
	return cmd
}

// addProfileFlags adds the stand-in encoder's flags. Only those who test wick need them, so the help only names them.
func addProfileFlags(cmd *cobra.Command, profile *media.StandIn) {
	flags := pflag.NewFlagSet("stand-in", pflag.ContinueOnError)
	flags.Float64Var(&profile.BytesScale, "bytes-scale", 1, "stand-in encoder: multiplies bitrates")
	flags.Float64Var(&profile.Burn, "burn", 1, "stand-in encoder: the share of an encode's time that burns CPU")
	flags.Func("prices", "stand-in encoder: a `LIST` of real sources' costs to imitate, as wick estimate prints it", func(text string) (err error) {
		profile.Prices, err = media.ParsePriceList(text)
		return err
	})
	cmd.Flags().AddFlagSet(flags)
	cmd.SetHelpFunc(func(cmd *cobra.Command, args []string) {
		flags.VisitAll(func(f *pflag.Flag) { f.Hidden = true })
		cmd.Parent().HelpFunc()(cmd, args)
		fmt.Fprintln(cmd.OutOrStdout(), "\nTo emulate a fleet for tests, see --burn, --bytes-scale and --prices in docs/cluster/bench.md.")
	})
}

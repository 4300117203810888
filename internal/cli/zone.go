package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func zoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "zone",
		Short: "Put the hosts of a running cluster in zones",
		Long: `A zone is a group of hosts that may fail together. Each segment has its two copies in two zones, and
repair moves those that share one. "wick status" says when the cluster would survive the loss of any zone.

Disks and later backups keep the zones. These commands also write them into your cluster file.`,
	}
	set := changeZones(&cobra.Command{
		Use:     "set HOST@ZONE...",
		Short:   "Give hosts their zones",
		Example: "  wick zone set alpha@east beta@west gamma@north --cluster wick.cluster",
	}, func(arg string) (host, zone string, err error) {
		host, zone, err = clusterfile.CutZone(arg)
		if err == nil && zone == "" {
			err = fmt.Errorf("%s has no zone: write it as in %[1]s@east", arg)
		}
		return host, zone, err
	})
	unset := changeZones(&cobra.Command{Use: "unset HOST...", Short: "Take hosts out of their zones"},
		func(host string) (string, string, error) { return host, "", nil })
	cmd.AddCommand(set, unset)
	return cmd
}

func changeZones(cmd *cobra.Command, parse func(arg string) (host, zone string, _ error)) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		zoneOfHost := map[string]string{}
		for _, arg := range args {
			host, zone, err := parse(arg)
			if err != nil {
				return err
			}
			if earlier, named := zoneOfHost[host]; named && earlier != zone {
				return fmt.Errorf("%s can't be in both %s and %s", host, earlier, zone)
			}
			zoneOfHost[host] = zone
		}
		path := cmd.Flag("cluster").Value.String()
		file, err := clusterfile.LoadOperators(path)
		if err != nil {
			return err
		}
		if err := client.SetZones(cmd.Context(), zoneOfHost); err != nil {
			return err
		}
		cluster, err := client.Cluster(cmd.Context())
		if err == nil {
			err = adoptMembers(file, cluster)
		}
		if err == nil {
			err = file.Save(path)
		}
		if err != nil {
			return fmt.Errorf("the cluster has the zones, but %s does not, so repeat this: %w", path, err)
		}
		zones := member.Zones(file.Members)
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster has %s.\n", strings.TrimSuffix(count(len(zones), "zone")+": "+names(zones, true), ": "))
		return nil
	})
	requireFlags(cmd, "cluster")
	return cmd
}

func describeZones(z *api.Zones) string {
	verdict := "it survives the loss of any one"
	switch {
	case z.Risk != "":
		verdict = "it may not survive the loss of one"
	case !z.Survives:
		verdict = "the nodes are checking where their copies lie"
	}
	return names(z.Names, false) + "; " + verdict
}

// hostInZone spells a host as "wick init" takes it.
func hostInZone(n api.Node) string { return strings.TrimSuffix(n.Host+"@"+n.Zone, "@") }

package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// rotation gives a cluster a new secret. internal/operate/admin/authority.go has the steps.
// Its state is the operator's file, so each step can be repeated after any interruption.
type rotation struct {
	cmd     *cobra.Command
	path    string
	server  string
	file    *clusterfile.File // with the members that the cluster has now
	client  *api.Client
	cluster api.Cluster
}

func secretCommand() *cobra.Command {
	r := &rotation{cmd: &cobra.Command{
		Use:   "rotate",
		Short: "Give the cluster a new secret and each machine new keys, while viewers keep watching",
		Long: `Write a new secret into the operator's cluster file, and a new file for each machine beside it.
Copy those to the machines, and run "wick restart". A repeat draws no further secret.

Then run this with --finish, which ends the old secret: every earlier file is worth nothing from then
on. It writes the machines' files once more, so copy them again. They need no restart.

--finish changes the admin token and the signing keys too, but the old ones work until --grace ends.
After a leak, give --grace 0.`,
		Example: `  wick secret rotate --cluster wick.cluster
  wick restart --cluster wick.cluster
  wick secret rotate --cluster wick.cluster --finish`,
		Args: cobra.NoArgs,
	}}
	flags := r.cmd.Flags()
	flags.StringVar(&r.path, "cluster", "", "the operator's cluster `FILE`, in a folder that is writable")
	flags.StringVar(&r.server, "server", "", "http `URL` of any node, as through a tunnel (default a member in the cluster file)")
	finish := flags.Bool("finish", false, "end the old secret, once the nodes run on their new files")
	grace := flags.Duration("grace", api.DefaultKeyGrace, "with --finish, how long the present admin token and signed URLs stay good; 0 for a secret that has leaked")
	requireFlags(r.cmd, "cluster")
	r.cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if flags.Changed("grace") && !*finish { // a script of an earlier release must not take this step for all
			return fmt.Errorf("nothing was changed, since only --finish ends the old secret: run %q, copy the files, run %q, and then %q",
				r.command("secret rotate"), r.command("restart"), r.command("secret rotate")+" --finish --grace "+grace.String())
		}
		if err := r.connect(cmd.Context()); err != nil {
			return err
		}
		if *finish {
			return r.finish(cmd.Context(), *grace)
		}
		return r.begin(cmd.Context())
	}
	return group("secret", "Rotate the cluster's secret", r.cmd)
}

func (r *rotation) command(words string) string {
	flags := []string{"--cluster", r.path}
	if r.server != "" {
		flags = append(flags, "--server", r.server)
	}
	return "wick " + words + " " + forShell(flags)
}

func (r *rotation) say(format string, args ...any) {
	fmt.Fprintf(r.cmd.OutOrStdout(), format+"\n", args...)
}

// connect sends no token, since that is about to change.
func (r *rotation) connect(ctx context.Context) (err error) {
	r.file, err = clusterfile.LoadOperators(r.path)
	if err != nil {
		return err
	}
	found, err := (&remote{server: r.server, clusterFile: r.path}).connect(ctx)
	if err != nil {
		return err
	}
	r.client = r.file.Client(found.Server(), "")
	r.client.Patience = patience
	if r.server == "" {
		r.client.FailOver((&fallbacks{given: clusterfile.URLs(r.file.Members)}).find)
	}
	if err := r.client.CatchUp(ctx); err != nil { // or a machine that has just joined might get no file
		return err
	}
	r.cluster, err = r.client.Health(ctx)
	if err != nil {
		return err
	}
	if r.cluster.Version < int(member.Newest) { // an older program can't read the files
		return fmt.Errorf(`nothing was changed, since the cluster has version %d: finish the upgrade first ("wick status" names the nodes)`, r.cluster.Version)
	}
	return adoptMembers(r.file, r.cluster)
}

func (r *rotation) begin(ctx context.Context) error {
	wrote := "A rotation is under way, so this drew no further secret. Wrote %s again, and a file for each machine beside it."
	if len(r.file.Outgoing) == 0 {
		r.file.Secrets = r.file.Rotated()
		wrote = "Wrote a new secret into %s, and a file for each machine beside it."
	}
	if err := r.client.BeginRotation(ctx, r.file.Secret.Authority(), r.file.Endorsement()); err != nil {
		return err
	}
	if err := r.file.Save(r.path); err != nil { // first, so that no machine's file is of a secret that was lost
		return err
	}
	if err := r.file.SaveMachines(r.path, r.file.Hosts()...); err != nil {
		return err
	}
	r.say(wrote, r.path)
	r.say("The old secret still works. Copy each machine's file over the one that it runs on, and then run:\n\n  %s\n  %s --finish",
		r.command("restart"), r.command("secret rotate"))
	return nil
}

func (r *rotation) finish(ctx context.Context, grace time.Duration) error {
	if len(r.file.Outgoing) == 0 && !r.cluster.HalfRotated {
		return fmt.Errorf("no rotation is under way, so nothing was changed: begin one with %q", r.command("secret rotate"))
	}
	result, err := r.client.FinishRotation(ctx, r.file.Secret.Authority(), grace)
	if err != nil {
		return err
	}
	r.file.Outgoing = nil
	if err := r.file.SaveMachines(r.path, r.file.Hosts()...); err != nil {
		return err
	}
	if err := r.file.Save(r.path); err != nil { // last, so that this step can be repeated until then
		return err
	}
	old := "no longer work"
	if grace > 0 {
		old = "work until " + time.Now().Add(grace).UTC().Format(time.RFC3339)
	}
	r.say(`The secret is rotated. The old admin token and signed URLs %s; "wick token show" and "wick keys list --secrets" give the new ones. Workers that run go on, and those that start from now on need a new token.`, old)
	r.say("Wrote the machines' files once more, without the old secret. Copy each to its machine. That needs no restart.")
	if len(result.LeftOut) > 0 {
		r.say("Left out, for being down: %s. Give them their new files, and have their supervisor start them afresh.", names(result.LeftOut, true))
	}
	return nil
}

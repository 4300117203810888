package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

const maxSecretGrace = 366 * 24 * time.Hour

// rotation gives a cluster a new secret. internal/operate/admin/authority.go has the steps.
// All its state is in the operator's file and the cluster, so it can be run again after any interruption.
type rotation struct {
	cmd            *cobra.Command
	path           string
	grace, timeout time.Duration
	file           *clusterfile.File
	client         *api.Client
	lentTo         map[string]time.Time // by node, the start of the process that letIn has tried
}

func secretCommand() *cobra.Command {
	r := &rotation{lentTo: map[string]time.Time{}}
	r.cmd = &cobra.Command{
		Use:   "rotate",
		Short: "Give the cluster a new secret and each machine new keys, while viewers keep watching",
		Long: `Write a new secret into the operator's cluster file, and a new file for each machine beside it. Wait
until you have copied those to the machines, and restart the nodes in turn. Every earlier file is
then worth nothing. Run this after your file has leaked, or to end the secret that the machines of a
cluster from release 0.4 share.

The admin token and the signing keys change too, but the old ones work until --grace ends. After a
leak, give --grace 0. If the command is interrupted, run it again: every run ends with a secret that
it drew itself.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context()) },
	}
	flags := r.cmd.Flags()
	flags.StringVar(&r.path, "cluster", "", "the operator's cluster `FILE`, in a folder that is writable")
	flags.DurationVar(&r.grace, "grace", api.DefaultKeyGrace, "how long the present admin token and signed URLs stay good; 0 for a secret that has leaked")
	flags.DurationVar(&r.timeout, "timeout", 2*time.Minute, "how long one node may take to come back")
	requireFlags(r.cmd, "cluster")
	return group("secret", "Rotate the cluster's secret", r.cmd)
}

func (r *rotation) run(ctx context.Context) error {
	if r.grace < 0 || r.grace > maxSecretGrace {
		return fmt.Errorf("--grace is %v, and must be from 0 to 366 days", r.grace)
	}
	for _, step := range []func(context.Context) error{r.check, r.issue, r.restartAll, r.finish} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *rotation) say(format string, args ...any) {
	fmt.Fprintf(r.cmd.OutOrStdout(), format+"\n", args...)
}

// check fails, before anything is changed, unless the upgrade is finished and a node can be spared.
func (r *rotation) check(ctx context.Context) (err error) {
	r.file, err = clusterfile.LoadOperators(r.path)
	if err != nil {
		return err
	}
	r.client, err = (&remote{clusterFile: r.path}).connect(ctx)
	if err != nil {
		return err
	}
	if err := r.takeUpUnfinished(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	process, err := r.client.Process(ctx)
	if err != nil {
		return err
	}
	if process.Authority == "" {
		return fmt.Errorf("%s runs an earlier release: finish the upgrade first", process.Node)
	}
	return awaitSpare(ctx, r.client)
}

// takeUpUnfinished lets in the nodes that have started on the files of an interrupted run. That must come before
// the next secret is drawn, since they would not know of it.
func (r *rotation) takeUpUnfinished(ctx context.Context) error {
	if len(r.file.Outgoing) == 0 {
		return nil
	}
	unfinished := *r
	unfinished.useCertificate()
	progress, err := unfinished.awaitProgress(ctx)
	if err == nil {
		unfinished.letIn(ctx, progress)
	}
	return err
}

// useCertificate sends no token from now on. That is about to change, and a node with no ledger does not know it.
func (r *rotation) useCertificate() {
	r.client = r.file.Client(r.client.Server(), "")
	r.client.Patience = patience
}

// issue draws the secret. The cluster trusts it before any file has it, so a node may restart at any time.
func (r *rotation) issue(ctx context.Context) error {
	cluster, err := r.client.Cluster(ctx)
	if err != nil {
		return err
	}
	next := *r.file
	next.Secrets = r.file.Rotated()
	next.Members, err = membersOf(cluster)
	if err != nil {
		return err
	}
	var endorsement []byte
	if cluster.Version >= int(member.Version8) { // older nodes refuse it
		endorsement = r.file.Secret.Endorse(next.Secret.Authority())
	}
	if err := r.client.TrustAuthority(ctx, next.Secret.Authority(), endorsement); err != nil {
		return err
	}
	if err := next.Save(r.path); err != nil {
		return err
	}
	if err := next.SaveMachines(r.path, next.Hosts()...); err != nil {
		return err
	}
	r.file = &next
	r.useCertificate()
	r.say("Wrote a new secret into %s, and a file for each machine beside it.", r.path)
	return nil
}

// rotationProgress is how far the members are with the new secret.
type rotationProgress struct {
	stale   []api.Node // run under an earlier authority, in the order in which to restart them
	lacking []string   // the hosts on which a node does not have its new file yet
	down    []string
	unready []unreadyNode    // run under the new authority, and may have no ledger that knows of the others
	earlier []peer.Authority // those that stale nodes which are up run under
}

type unreadyNode struct {
	api.Node
	started time.Time
}

// restartAll has every node that is up run under the new authority.
func (r *rotation) restartAll(ctx context.Context) error {
	asked := map[string]bool{}
	for {
		progress, err := r.awaitProgress(ctx)
		if err != nil {
			return err
		}
		r.letIn(ctx, progress)
		for _, host := range progress.lacking {
			if !asked[host] {
				asked[host] = true
				r.say("Copy %s over the cluster file on %s. Waiting for that.", clusterfile.MachinePath(r.path, host), host)
			}
		}
		switch {
		case len(progress.lacking) > 0:
			sleep.For(ctx, time.Second)
		case len(progress.stale) > 0:
			if err := restartInTurn(r.cmd, r.client, progress.stale, r.timeout); err != nil {
				return err
			}
		default:
			if len(progress.down) > 0 {
				r.say("Left out, for being down: %s. Give them their new files, and have their supervisor start them afresh.", strings.Join(progress.down, ", "))
			}
			return nil
		}
	}
}

// letIn has the unready nodes trust the stale ones until they have caught up. It tries each process once,
// since a node can be unready for other reasons, which need not hold up the rotation.
func (r *rotation) letIn(ctx context.Context, progress rotationProgress) {
	if len(progress.earlier) == 0 {
		return
	}
	for _, n := range progress.unready {
		if r.lentTo[n.ID].Equal(n.started) {
			continue
		}
		r.lentTo[n.ID] = n.started
		if err := r.catchUp(ctx, r.client.At(n.URL), progress.earlier); err != nil {
			r.say("%s has its new file, but is not ready: %v", n.ID, err)
		}
	}
}

func (r *rotation) catchUp(ctx context.Context, node *api.Client, trusted []peer.Authority) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if err := node.LendTrust(ctx, trusted); err != nil {
		return err
	}
	return poll(ctx, func() error { return node.TakesCommands(ctx) })
}

// awaitProgress asks again for a while, since a node that has only just returned may not trust the new authority yet.
func (r *rotation) awaitProgress(ctx context.Context) (progress rotationProgress, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	err = poll(ctx, func() (err error) {
		progress, err = r.progress(ctx)
		if err != nil {
			r.moveToReadyNode(ctx)
		}
		return err
	})
	return progress, err
}

// moveToReadyNode leaves a node that may have died, or started empty. An empty one can't say who would let it in.
func (r *rotation) moveToReadyNode(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	if server, ready := r.file.FindNode(ctx); ready {
		r.client.MoveTo(server)
	}
}

func (r *rotation) progress(ctx context.Context) (progress rotationProgress, _ error) {
	cluster, err := r.client.Cluster(ctx)
	if err != nil {
		return progress, err
	}
	up, err := restartOrder(cluster, nil)
	if err != nil {
		return progress, err
	}
	// A node is said to be down after a brief silence. If it answers, it must not be left behind.
	saidDown := slices.DeleteFunc(cluster.Nodes, func(n api.Node) bool { return n.Up })
	authority := r.file.Secret.Authority().String()
	for _, n := range append(saidDown, up...) {
		process, err := r.ask(ctx, n)
		if err != nil && n.Up {
			return progress, fmt.Errorf("%s: %w", n.ID, err)
		}
		if err != nil {
			progress.down = append(progress.down, n.ID)
			continue
		}
		if process.Authority != authority {
			progress.stale = append(progress.stale, n)
		} else if !process.Ready {
			progress.unready = append(progress.unready, unreadyNode{n, process.Started})
		}
		for _, outgoing := range r.file.Outgoing {
			// Only a member that is up shows that the cluster still trusts its authority.
			inUse := n.Up && process.Authority == outgoing.String()
			if inUse && !slices.Contains(progress.earlier, outgoing) {
				progress.earlier = append(progress.earlier, outgoing)
			}
		}
		if process.AuthorityOnDisk != authority {
			progress.lacking = append(progress.lacking, n.Host)
		}
	}
	return progress, nil
}

func (r *rotation) ask(ctx context.Context, n api.Node) (api.Process, error) {
	if !n.Up {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Second)
		defer cancel()
	}
	return r.client.At(n.URL).Process(ctx)
}

func (r *rotation) finish(ctx context.Context) error {
	if err := r.client.KeepAuthority(ctx, r.file.Secret.Authority(), r.grace); err != nil {
		return err
	}
	finished := *r.file
	finished.Outgoing = nil
	if err := finished.Save(r.path); err != nil {
		return err
	}
	old := "no longer work"
	if r.grace > 0 {
		old = "work until " + time.Now().Add(r.grace).UTC().Format(time.RFC3339)
	}
	r.say(`The secret is rotated. The old admin token and signed URLs %s; "wick token show" and "wick keys list --secrets" give the new ones. Workers that run go on, and those that start from now on need a new token.`, old)
	return nil
}

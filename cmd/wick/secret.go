package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

// rotation changes a cluster's secret. All its state is in the cluster file and the nodes.
type rotation struct {
	cmd            *cobra.Command
	path           string
	grace, timeout time.Duration
	file           *clusterfile.File
	// At the last look, these were down, and these had come back with the secret before the file's.
	down []string
	late map[string]*api.Client
}

func secretCommand() *cobra.Command {
	r := &rotation{}
	r.cmd = &cobra.Command{
		Use:   "rotate",
		Short: "Give the cluster a new secret, while viewers keep watching",
		Long: `Write a new secret into the cluster file in two steps. After each, wait until every node's copy of
the file has it, and restart the nodes in turn. Copy the file to the other machines when asked:
the new secret never travels under the old one.

The admin token and the signing keys derive from the secret, so they change too. If the command
is interrupted, run it again: every run ends with a secret that it drew itself.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return r.run() },
	}
	flags := r.cmd.Flags()
	flags.StringVar(&r.path, "cluster", "", "cluster `FILE`, which must be writable")
	flags.DurationVar(&r.grace, "grace", api.DefaultKeyGrace, "how long the present admin token and signed URLs stay good; 0 for a secret that has leaked")
	flags.DurationVar(&r.timeout, "timeout", 2*time.Minute, "how long one node may take to come back")
	requireFlags(r.cmd, "cluster")
	return group("secret", "Rotate the cluster's secret", r.cmd)
}

func (r *rotation) run() (err error) {
	if r.grace < 0 {
		return fmt.Errorf("--grace is %v, and can't be negative", r.grace)
	}
	if r.file, err = clusterfile.Load(r.path); err != nil {
		return err
	}
	// A secret that an earlier run drew may be the one that leaked. If no node uses it yet, it is
	// dropped. Otherwise all must use it before they can learn the next.
	if err = r.check(); err == nil && !r.file.Rotating() {
		err = r.spread()
	}
	if err == nil {
		r.file.Prepare()
		err = r.step("Step 1 of 2: nodes learn the new secret.")
	}
	if err == nil {
		r.file.Switch(time.Now(), r.grace)
		err = r.step("Step 2 of 2: nodes stop using the old secret.")
	}
	if err != nil {
		return err
	}
	old := "no longer work"
	if n := len(r.file.Old); n > 0 && !r.file.Old[n-1].Until.IsZero() {
		old = "work until " + r.file.Old[n-1].Until.Format(time.RFC3339)
	}
	r.say(`The secret is rotated. The old admin token and signed URLs %s; "wick token show" and "wick keys list --secrets" give the new ones.`, old)
	if len(r.down) > 0 {
		r.say("Left out, for being down: %s. Give them the new file, and have their supervisor start them afresh.", strings.Join(r.down, ", "))
	}
	return nil
}

func (r *rotation) say(format string, args ...any) {
	fmt.Fprintf(r.cmd.OutOrStdout(), format+"\n", args...)
}

func (r *rotation) step(what string) error {
	if err := r.file.Save(r.path); err != nil {
		return err
	}
	r.say("%s", what)
	return r.spread()
}

func (r *rotation) connect() (*api.Client, error) {
	return (&remote{clusterFile: r.path}).connect(r.cmd.Context())
}

// check fails, before anything is changed, unless every node that is up honours the file's secret, and one can be spared.
func (r *rotation) check() error {
	client, err := r.connect()
	if err == nil {
		_, _, err = r.look(r.cmd.Context(), client)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.cmd.Context(), r.timeout)
	defer cancel()
	return awaitSpare(ctx, client)
}

// spread has every node that is up run with the file's secrets, and keep them on its disk.
func (r *rotation) spread() error {
	ctx := r.cmd.Context()
	client, err := r.connect()
	if err != nil {
		return err
	}
	for asked := ""; ; {
		stale, lacking, err := r.look(ctx, client)
		switch {
		case err != nil || len(stale)+len(lacking) == 0:
			return err
		case len(lacking) == 0 && len(r.late) > 0: // they go first, since no node that has restarted would talk to them
			if err := r.restartLate(ctx, client, stale); err != nil {
				return err
			}
		case len(lacking) == 0:
			if err := restartInTurn(r.cmd, client, stale, r.timeout); err != nil {
				return err
			}
		default:
			if ids := strings.Join(lacking, ", "); ids != asked {
				asked = ids
				r.say("Copy %s over the cluster file of %s. Waiting for that.", r.path, ids)
			}
			if !sleep.For(ctx, time.Second) {
				return ctx.Err()
			}
		}
	}
}

// look gives the nodes that run with other secrets than the file's, in the order in which to
// restart them, and the ids of those whose own copy of the file lacks them too.
func (r *rotation) look(ctx context.Context, client *api.Client) (stale []api.Node, lacking []string, err error) {
	cluster, err := client.Cluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	up, err := restartOrder(cluster, nil)
	if err != nil {
		return nil, nil, err
	}
	r.down, r.late = nil, map[string]*api.Client{}
	for _, n := range cluster.Nodes {
		if !n.Up {
			r.down = append(r.down, n.ID)
		}
	}
	for _, n := range up {
		process, err := r.ask(ctx, client, n)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", n.ID, err)
		}
		if process.Secrets != r.file.Fingerprint() || r.late[n.ID] != nil {
			stale = append(stale, n)
		}
		if process.SecretsOnDisk != r.file.Fingerprint() {
			lacking = append(lacking, n.ID)
		}
	}
	// The file is about to be copied to every machine, so it must list them all.
	members, err := membersOf(cluster)
	if err == nil && slices.ContainsFunc(members, func(m member.Member) bool { return !slices.Contains(r.file.Members, m) }) {
		r.file.Members = members
		err = r.file.Save(r.path)
	}
	return stale, lacking, err
}

// ask asks a node about itself, with the secret before the file's if it has missed a step. It then
// sends only the token of that secret.
func (r *rotation) ask(ctx context.Context, client *api.Client, n api.Node) (api.Process, error) {
	process, err := client.At(n.URL).Process(ctx)
	earlier := r.file.BeforeRotation()
	if !errors.Is(err, clusterfile.ErrOtherSecret) || earlier == nil {
		return process, err
	}
	token, err := earlier.CurrentToken(ctx, n.URL)
	if err != nil {
		return process, err
	}
	r.late[n.ID] = earlier.Client(n.URL, token)
	r.late[n.ID].Patience = patience
	return r.late[n.ID].Process(ctx)
}

// restartLate restarts one node that has missed a step, and waits until it serves with the file's secret.
func (r *rotation) restartLate(ctx context.Context, client *api.Client, stale []api.Node) error {
	n := stale[slices.IndexFunc(stale, func(n api.Node) bool { return r.late[n.ID] != nil })]
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	err := awaitSpare(ctx, client)
	if err == nil {
		_, err = r.late[n.ID].Restart(ctx)
	}
	if err == nil {
		err = poll(ctx, func() error {
			process, err := client.At(n.URL).Process(ctx)
			if err == nil && !process.Ready {
				err = errors.New("it is not ready again")
			}
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("%s, which came back with the old secret: %w", n.ID, err)
	}
	r.say("%s came back with the old secret, and now has the new.", n.ID)
	return nil
}

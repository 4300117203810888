package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

const (
	defaultServer = "http://127.0.0.1:8400"
	// patience is how long a command waits out an election or a lost majority.
	patience = 20 * time.Second
	// probeTimeout is how long a node gets for an answer that needs no other node.
	probeTimeout = 5 * time.Second
)

// remote holds the flags of every command that calls a running cluster.
type remote struct {
	server, token, clusterFile string
	inClear                    bool
}

// remoteCommand adds those flags to cmd, and has it run with a client.
func remoteCommand(cmd *cobra.Command, run func(cmd *cobra.Command, args []string, client *api.Client) error) *cobra.Command {
	r := &remote{}
	cmd.Flags().StringVar(&r.server, "server", "", "`URL` of any node, or several with commas between (default "+defaultServer+", or a member of --cluster)")
	cmd.Flags().StringVar(&r.token, "token", "", "admin token; prefer WICK_TOKEN, which other users can't see")
	cmd.Flags().StringVar(&r.clusterFile, "cluster", "", "cluster `FILE`, in place of --token; its members are the default for --server")
	cmd.Flags().BoolVar(&r.inClear, "token-in-clear", false, "send the token to other machines over plain HTTP, on a network that you trust")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer endOnSecondSignal(cmd.Context())()
		if offline, _ := cmd.Flags().GetBool("offline"); offline { // most commands have no such flag
			return run(cmd, args, nil)
		}
		client, err := r.connect(cmd.Context())
		if err == nil {
			var unsettled error
			client.OnUnsettled = func(why string) { unsettled = errors.New(why) }
			err = run(cmd, args, client)
			err = cmp.Or(err, unsettled)
		}
		if errors.Is(err, api.ErrInClear) {
			return fmt.Errorf("%w: give --cluster or an https --server, or --token-in-clear if you trust this network", err)
		}
		if api.HasStatus(err, http.StatusBadRequest) && strings.Contains(err.Error(), "json: unknown field") {
			return fmt.Errorf(`%w: the node is older than this command, so start every node with the new program first`, err)
		}
		if api.HasStatus(err, http.StatusUnauthorized) {
			return fmt.Errorf(`%w: set WICK_TOKEN to the "token" of cluster.json, or give --cluster`, err)
		}
		return err
	}
	return cmd
}

// connect gives a client that goes on at another node if its own fails.
func (r *remote) connect(ctx context.Context) (*api.Client, error) {
	var others fallbacks
	for given := range strings.FieldsFuncSeq(r.server, func(c rune) bool { return c == ',' || c == ' ' }) {
		server, err := serverURL("--server", given)
		if err != nil {
			return nil, err
		}
		others.given = append(others.given, strings.TrimRight(server, "/"))
	}
	client, err := r.reach(ctx, &others)
	if err != nil {
		return nil, err
	}
	go others.learn(ctx, client.At(client.Server()))
	client.Patience = patience
	client.FailOver(others.find)
	return client, nil
}

// reach finds a node that answers. If the operator has named none, it adds the cluster file's to the fallbacks.
func (r *remote) reach(ctx context.Context, others *fallbacks) (*api.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	server, token := defaultServer, r.token
	if len(others.given) > 0 {
		server = others.given[0]
	}
	if len(others.given) > 1 {
		server = cmp.Or(findServer(ctx, others.given...), server)
	}
	newClient := api.New
	if r.inClear {
		newClient = api.NewInClear
	}
	if r.clusterFile != "" {
		file, err := clusterfile.LoadOperators(r.clusterFile)
		if err != nil {
			return nil, err
		}
		newClient = file.Client
		if len(others.given) == 0 {
			server, others.given = findNode(ctx, file), clusterfile.URLs(file.Members)
		}
		if server == "" {
			return nil, errors.New("no node of " + r.clusterFile + " answers")
		}
		if token == "" {
			token, err = file.CurrentToken(ctx, server)
		}
		if err != nil {
			return nil, err
		}
	}
	client := newClient(server, token)
	// A node that is paused would otherwise hold the command for ever. One that is not ready will do.
	if silent, ok := errors.AsType[*url.Error](client.Ready(ctx)); ok {
		return nil, fmt.Errorf("no node answers at %s (see --server): %w", cmp.Or(r.server, server), silent.Err)
	}
	return client, nil
}

// serverURL checks a flag that gives a node's URL, which may leave out "http://".
func serverURL(flag, given string) (string, error) {
	full := given
	if !strings.Contains(full, "://") {
		full = "http://" + full
	}
	u, err := url.Parse(full)
	if err != nil || u.Host == "" || !slices.Contains([]string{"http", "https"}, u.Scheme) {
		return "", fmt.Errorf("%s %q is not a URL such as %s", flag, given, defaultServer)
	}
	return full, nil
}

// findNode prefers a node that is ready, but settles for any: status matters most when none is.
func findNode(ctx context.Context, file *clusterfile.File) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	server, _ := file.FindNode(ctx)
	return server
}

package main

import (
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
	cmd.Flags().StringVar(&r.server, "server", "", "`URL` of any node (default "+defaultServer+", or a member of --cluster)")
	cmd.Flags().StringVar(&r.token, "token", "", "admin token; prefer WICK_TOKEN, which other users can't see")
	cmd.Flags().StringVar(&r.clusterFile, "cluster", "", "cluster `FILE`, in place of --server and --token")
	cmd.Flags().BoolVar(&r.inClear, "token-in-clear", false, "send the token to other machines over plain HTTP, on a network that you trust")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer endOnSecondSignal(cmd.Context())()
		if offline, _ := cmd.Flags().GetBool("offline"); offline { // most commands have no such flag
			return run(cmd, args, nil)
		}
		client, err := r.connect(cmd.Context())
		if err == nil {
			client.OnUnconfirmed = func(nodes []string) {
				fmt.Fprintf(cmd.ErrOrStderr(), "Not confirmed by %s. A node that is not upgraded yet, and is cut off, goes on without this change until it rejoins.\n", strings.Join(nodes, ", "))
			}
			err = run(cmd, args, client)
		}
		if errors.Is(err, api.ErrInClear) {
			return fmt.Errorf("%w: give --cluster or an https --server, or --token-in-clear if you trust this network", err)
		}
		if api.HasStatus(err, http.StatusUnauthorized) {
			return fmt.Errorf(`%w: set WICK_TOKEN to the "token" of cluster.json, or give --cluster`, err)
		}
		return err
	}
	return cmd
}

func (r *remote) connect(ctx context.Context) (*api.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	server, token := r.server, r.token
	if server != "" {
		var err error
		if server, err = serverURL("--server", server); err != nil {
			return nil, err
		}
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
		if server == "" {
			if server = findNode(ctx, file); server == "" {
				return nil, errors.New("no node of " + r.clusterFile + " answers")
			}
		}
		if token == "" {
			if token, err = file.CurrentToken(ctx, server); err != nil {
				return nil, err
			}
		}
	}
	if server == "" {
		server = defaultServer
	}
	client := newClient(server, token)
	// A node that is paused would otherwise hold the command for ever. One that is not ready will do.
	if silent, ok := errors.AsType[*url.Error](client.Ready(ctx)); ok {
		return nil, fmt.Errorf("no node answers at %s (see --server): %w", server, silent.Err)
	}
	client.Patience = patience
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

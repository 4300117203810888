package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/node/logqueue"
	"github.com/wick-cluster/wick/internal/node/work"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/tcp"
)

func workCommand() *cobra.Command {
	var (
		cfg    work.Config
		shared processFlags
		listen string
	)
	cmd := &cobra.Command{
		Use:   "work",
		Short: "Run a worker, which only encodes",
		Long: `Run a worker until it is signalled. It has no vote, copies or cluster file, so it may come and go
at any time. WICK_TOKEN must have a token from "wick token create NAME --role worker".
The worker reads the titles' sources itself, so it needs the members' mounts and credentials.`,
		Example: "  WICK_TOKEN=... wick work --join http://10.0.0.1:8400",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&cfg.Join, "join", nil, "`URL` of any member; repeat it in case that one is down")
	flags.StringVar(&cfg.Token, "token", "", "a worker's token; prefer WICK_TOKEN, which other users can't see")
	flags.IntVar(&cfg.Slots, "slots", 0, "encodes to run at once (default one a core)")
	flags.StringVar(&cfg.Dir, "data", "", "`DIR` for a small cache and a list of its work, which may be deleted at any time (default none)")
	flags.StringVar(&listen, "listen", "", "`HOST:PORT` for /metrics and /readyz (default none)")
	flags.StringVar(&cfg.Host, "host", "", "the machine's `NAME`, by which its earlier work is found if it proves faulty (default its hostname)")
	flags.StringVar(&cfg.Zone, "zone", "", "the `ZONE` of this machine, so that it encodes first for the viewers of that zone's members")
	shared.add(flags)
	requireFlags(cmd, "join")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("slots") {
			cfg.Slots = min(runtime.GOMAXPROCS(0), maxSlots)
		}
		if err := checkSlots(cfg.Slots); err != nil {
			return err
		}
		if err := clusterfile.CheckZone(cfg.Zone); err != nil {
			return err
		}
		for i, given := range cfg.Join {
			cfg.Join[i], err = serverURL("--join", given)
			if err != nil {
				return err
			}
		}
		log := logqueue.New(cmd.ErrOrStderr(), func(lines int) { cfg.Log.Warn(droppedLines, "lines", lines) })
		defer log.Flush()
		cfg.Log, err = shared.logger(log)
		if err != nil {
			return err
		}
		if cfg.Dir != "" {
			cfg.Notebook = filepath.Join(cfg.Dir, "encoded-tracks")
			cfg.Dir = filepath.Join(cfg.Dir, "sums")
			if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
				return fmt.Errorf("--data: %w", err)
			}
		}
		if listen != "" {
			cfg.Listener, err = tcp.Listen(listen)
			if err != nil {
				return err
			}
		}
		cfg.Token, cfg.Version = strings.TrimSpace(cfg.Token), buildVersion()
		cfg.EncodeMemory, cfg.Encoders, cfg.FFmpeg = int64(shared.memory), shared.encoders, shared.ffmpeg
		runOnUnattended(cmd)
		return systemOf(cmd.Context()).RunWorker(cmd.Context(), cfg)
	}
	return cmd
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/node/logqueue"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/settings"
)

const (
	maxSlots     = 1024
	childCommand = "encode-child"
	droppedLines = "dropped lines of this log while it was not read"
	publicUsage  = "serve media to anyone, without signed URLs, even beyond loopback"
)

// processFlags are the flags that members and workers share.
type processFlags struct {
	memory              mebibytes
	encoders, ffmpeg    []string
	logLevel, logFormat string
}

func (f *processFlags) add(set *pflag.FlagSet) {
	set.Var(&f.memory, "encode-memory", "`MiB` that a node's encodes may hold (default half of the container's or machine's memory, shared by its nodes)")
	set.StringArrayVar(&f.encoders, "encoder", nil, "wick-encoder `PROGRAM`; repeat it to keep older builds for older titles (default the one beside wick, or on PATH)")
	set.StringArrayVar(&f.ffmpeg, "ffmpeg", nil, "ffmpeg `PROGRAM` for titles that the first release imported; repeatable (default the one on PATH; for a worker, none)")
	set.StringVar(&f.logLevel, "log-level", "info", "debug, info, warn or error")
	set.StringVar(&f.logFormat, "log-format", "json", "json or text")
}

// nodeFlags are the flags of "wick node" that "wick up" takes too, and passes on.
type nodeFlags struct {
	set *pflag.FlagSet
	processFlags

	prewarm        onOff
	public         bool
	bind           string
	sourcePrefixes []string
	viewers        viewerFlags
	disk           diskFlags
}

func (f *nodeFlags) add(to *pflag.FlagSet) {
	f.set, f.prewarm = pflag.NewFlagSet("node", pflag.ContinueOnError), true
	f.set.Var(&f.prewarm, "prewarm", "encode popular titles in the background")
	f.set.BoolVar(&f.public, "public", false, publicUsage)
	f.set.StringVar(&f.bind, "bind", "", "`IP` address to listen on (default the node's own in the cluster file; for a name, every interface)")
	f.set.StringArrayVar(&f.sourcePrefixes, "source-prefix", nil, "`FOLDER` or URL below which a token for titles may import; repeatable (default nowhere)")
	f.processFlags.add(f.set)
	f.viewers.add(f.set)
	f.disk.add(f.set)
	to.AddFlagSet(f.set)
}

// argv spells out the flags that were given.
func (f *nodeFlags) argv() (args []string) {
	f.set.VisitAll(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			if flag.Changed {
				args = append(args, "--"+flag.Name+"="+value)
			}
		}
	})
	return args
}

// configure checks the flags and puts them in cfg.
func (f *nodeFlags) configure(cfg *node.Config, log io.Writer) (err error) {
	if f.bind != "" && net.ParseIP(f.bind) == nil {
		return fmt.Errorf("--bind %q is not an IP address", f.bind)
	}
	cfg.Encoders, cfg.FFmpeg, cfg.EncodeMemory = f.encoders, f.ffmpeg, int64(f.memory)
	cfg.Flags, err = f.settings()
	if err != nil {
		return err
	}
	cfg.Log, err = f.logger(log)
	if err != nil {
		return err
	}
	return f.viewers.configure(cfg)
}

// settings gives the flags that "wick config" can overrule.
func (f *nodeFlags) settings() (settings.Flags, error) {
	if f.viewers.signed && f.public {
		return nil, errors.New("--signed and --public contradict each other")
	}
	flags := settings.Flags{}
	return flags, cmp.Or(
		flags.Add(settings.Signed, strconv.FormatBool(f.viewers.signed)),
		flags.Add(settings.Public, strconv.FormatBool(f.public)),
		flags.Add(settings.TrustedProxy, f.viewers.proxies...),
		flags.Add(settings.AllowOrigin, f.viewers.origins...),
		flags.Add(settings.SourcePrefix, f.sourcePrefixes...),
		flags.Add(settings.Archive, cmp.Or(string(f.disk.archive), string(settings.None))),
		flags.Add(settings.Prewarm, f.prewarm.String()),
	)
}

func (f *processFlags) logger(out io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.logLevel)) != nil {
		return nil, fmt.Errorf("--log-level %q: use debug, info, warn or error", f.logLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level, ReplaceAttr: readable}); strings.ToLower(f.logFormat) {
	case "json":
		return slog.New(slog.NewJSONHandler(out, options)), nil
	case "text":
		return slog.New(slog.NewTextHandler(out, options)), nil
	}
	return nil, fmt.Errorf("--log-format %q: use json or text", f.logFormat)
}

// readable logs nodes, segments and durations as they are written everywhere else. JSON would
// otherwise give n3 as 3, and a duration in nanoseconds.
func readable(_ []string, a slog.Attr) slog.Attr {
	switch value := a.Value.Any().(type) {
	case member.ID, media.Key:
		return slog.String(a.Key, fmt.Sprint(value))
	case time.Duration:
		return slog.String(a.Key, value.Round(time.Millisecond).String())
	}
	return a
}

func nodeCommand() *cobra.Command {
	var (
		cfg        node.Config
		shared     nodeFlags
		id, listen string
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node",
		Long: `Run one member of a cluster. The same command works on the node's own folder, on an older copy
of it, and on an empty one: the node catches up before it votes. The nodes of a new cluster
wait for "wick found".`,
		Example: "  wick node --cluster wick.cluster --id n7 --data /var/lib/wick/n7",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.ClusterPath, "cluster", "", "cluster `FILE`")
	flags.StringVar(&id, "id", "", "this node's `ID` in the cluster file, such as n7 (default the only node of a machine's file)")
	flags.StringVar(&cfg.Dir, "data", "", "this node's folder, `DIR`")
	flags.IntVar(&cfg.Slots, "slots", 0, "encodes to run at once (default one a core)")
	flags.IntVar(&cfg.Procs, "procs", 0, "cores for the node's own work, encodes aside, unless it is the coordinator (default all)")
	flags.StringVar(&listen, "listen", "", "`HOST:PORT` for viewers and operators, in place of the cluster file's and --bind")
	flags.StringVar(&cfg.PeerListen, "peer-listen", "", "`HOST:PORT` for other nodes, in place of the cluster file's and --bind")
	shared.add(flags)
	requireFlags(cmd, "cluster", "data")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("slots") {
			cfg.Slots = min(runtime.GOMAXPROCS(0), maxSlots)
		}
		if err := checkSlots(cfg.Slots); err != nil {
			return err
		}
		if cfg.Procs < 0 {
			return fmt.Errorf("--procs is %d, and can't be negative", cfg.Procs)
		}
		log := logqueue.New(cmd.ErrOrStderr(), func(lines int) { cfg.Log.Warn(droppedLines, "lines", lines) })
		if err := shared.configure(&cfg, log); err != nil {
			return err
		}
		cfg.Cluster, err = clusterfile.Load(cfg.ClusterPath)
		if err != nil {
			return err
		}
		id = cmp.Or(id, cfg.Cluster.OnlyNode())
		if id == "" {
			return fmt.Errorf("%s is for several nodes: name this one with --id", cfg.ClusterPath)
		}
		cfg.Self, err = member.ParseID(id)
		if err != nil {
			return err
		}
		self, ok := cfg.Cluster.Member(cfg.Self)
		if !ok {
			return fmt.Errorf("%s lists no node %s", cfg.ClusterPath, cfg.Self)
		}
		system := systemOf(cmd.Context())
		cfg.Listener, err = system.Listen(cmp.Or(listen, clusterfile.ListenAddress(strings.TrimPrefix(self.URL, "http://"), shared.bind)))
		if err != nil {
			return err
		}
		cfg.PeerListen = cmp.Or(cfg.PeerListen, clusterfile.ListenAddress(self.PeerAddr, shared.bind))
		if cfg.Cluster.Public && !shared.viewers.signed {
			cfg.Flags[settings.Public] = settings.On
		}
		shared.disk.apply(&cfg)
		cfg.Version, cfg.Log = buildVersion(), cfg.Log.With("node", id)
		runOnUnattended(cmd)
		return system.RunNode(cmd.Context(), cfg, log.Flush)
	}
	return cmd
}

func checkSlots(slots int) error {
	if slots < 1 || slots > maxSlots {
		return fmt.Errorf("--slots is %d, and must be from 1 to %d", slots, maxSlots)
	}
	return nil
}

// encodeChildCommand is the process in which a node runs the stand-in encoder.
func encodeChildCommand() *cobra.Command {
	return &cobra.Command{
		Use: childCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return standin.Child(cmd.InOrStdin(), cmd.OutOrStdout()) },
	}
}

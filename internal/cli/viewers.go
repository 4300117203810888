package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

const (
	defaultCacheMiB = 64
	maxLimit        = 1 << 24
)

// viewerFlags are a node's flags on who may watch, and what a viewer may cost.
type viewerFlags struct {
	signed, ticketlessLast       bool
	origins, proxies             []string
	coldPerTitle, coldPerAddress int
	connections                  int
	cacheMiB, replyMiB           int
	accessLogMiB                 int
	certFile, keyFile            string
}

func (f *viewerFlags) add(to *pflag.FlagSet) {
	to.BoolVar(&f.signed, "signed", false, "serve signed URLs only, even to programs on this machine")
	to.StringSliceVar(&f.origins, "allow-origin", nil, "let pages at these `ORIGINS`, such as http://localhost:3000, send cookies, and on loopback fetch unsigned URLs")
	to.StringSliceVar(&f.proxies, "trusted-proxy", nil, "believe X-Forwarded-For from these `NETWORKS`, such as 10.0.0.0/8, and never take them for local programs")
	to.StringVar(&f.certFile, "tls-cert", "", "serve HTTPS too on the HTTP port, with the certificate chain in this PEM `FILE`")
	to.StringVar(&f.keyFile, "tls-key", "", "PEM `FILE` with the key of --tls-cert")
	to.IntVar(&f.coldPerTitle, "cold-per-title", origin.DefaultColdPerTitle, "encodes of one title that an address can wait for at once")
	to.IntVar(&f.coldPerAddress, "cold-per-address", origin.DefaultColdPerAddress, "encodes in all that an address can wait for at once")
	to.BoolVar(&f.ticketlessLast, "ticketless-last", false, "encode for requests without a viewer's ticket only when no viewer needs the slots")
	to.IntVar(&f.connections, "max-connections", origin.DefaultMaxConnections, "HTTP connections to keep open at once")
	to.IntVar(&f.cacheMiB, "cache", defaultCacheMiB, "`MiB` of recently used segments to keep in memory")
	to.IntVar(&f.replyMiB, "reply-memory", origin.DefaultReplyBytes>>20, "`MiB` that segments and playlists on their way to viewers can take")
	to.IntVar(&f.accessLogMiB, "access-log", accesslog.DefaultBytes>>20, "`MiB` of disk for the log of viewers' requests; 0 keeps none")
}

// configure checks the flags and puts them in cfg.
func (f *viewerFlags) configure(cfg *node.Config) error {
	for name, value := range map[string]int{
		"cold-per-title": f.coldPerTitle, "cold-per-address": f.coldPerAddress,
		"max-connections": f.connections, "cache": f.cacheMiB, "reply-memory": f.replyMiB,
	} {
		if value < 1 || value > maxLimit {
			return fmt.Errorf("--%s is %d, and must be from 1 to %d", name, value, maxLimit)
		}
	}
	if f.accessLogMiB < 0 || f.accessLogMiB > maxLimit {
		return fmt.Errorf("--access-log is %d, and must be from 0 to %d", f.accessLogMiB, maxLimit)
	}
	cfg.AccessLogBytes = int64(f.accessLogMiB) << 20
	if (f.certFile == "") != (f.keyFile == "") {
		return errors.New("--tls-cert and --tls-key go together")
	}
	if f.certFile != "" {
		var err error
		cfg.TLS, err = origin.LoadCertificate(f.certFile, f.keyFile, cfg.Log)
		if err != nil {
			return err
		}
	}
	cfg.Connections, cfg.CacheBytes = f.connections, f.cacheMiB<<20
	cfg.Limits = origin.Limits{ColdPerTitle: f.coldPerTitle, ColdPerAddress: f.coldPerAddress, ReplyBytes: int64(f.replyMiB) << 20}
	cfg.Limits.TicketlessLast = f.ticketlessLast
	return nil
}

package admin

import (
	"context"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Every change that a request commits is logged by the node that took the request, with the token
// that asked for it. docs/cluster/tokens.md describes the lines.

const (
	decisionMessage = "decided"
	titlesPerLine   = 50
)

// logDecision logs a change that was made, unless the node made it by itself.
func (d *decider) logDecision(ctx context.Context, details ...any) {
	c := callerOf(ctx)
	if c == nil {
		return
	}
	who := []any{"token", d.nameOf(c), "from", c.RemoteAddr, "request", c.Method + " " + c.URL.Path}
	d.Log.Info(decisionMessage, append(who, details...)...)
}

// logCommand names every title and setting of a command. It leaves their values out, since some are secrets.
func (d *decider) logCommand(ctx context.Context, cmd ledger.Command, result *ledger.Result) {
	if result.Repeated {
		return
	}
	for titles := range slices.Chunk(cmd.TitleIDs(), titlesPerLine) {
		d.logDecision(ctx, "titles", titles)
	}
	var settings []string
	for _, setting := range cmd.Settings {
		settings = append(settings, setting.Name)
	}
	if len(settings) > 0 && !result.Overtaken {
		d.logDecision(ctx, "settings", settings)
	}
	for titles := range slices.Chunk(result.Lost, titlesPerLine) {
		d.logDecision(ctx, "overtaken", titles)
	}
}

// nameOf is the name of a caller's token. The other two names have a space, which no token's can.
func (d *decider) nameOf(c *caller) string {
	if name, isNamed := tokenName(bearer(c.Request)); isNamed {
		return name
	}
	if d.holdsClusterFile(c.Request) {
		return "cluster file"
	}
	return "admin token"
}

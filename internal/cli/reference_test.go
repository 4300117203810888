package cli

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/test/docs/generated"
)

// pagesOfCommands says which page explains a command, and with it the commands below that have no entry.
var pagesOfCommands = map[string]string{
	"wick up":                "../start/install.md",
	"wick init":              "../cluster/operations.md",
	"wick found":             "../cluster/operations.md",
	"wick join":              "../cluster/machines.md",
	"wick work":              "../cluster/workers.md",
	"wick catalog":           "../titles/catalog.md",
	"wick catalog imports":   "../titles/imports.md",
	"wick catalog track":     "../titles/tracks.md",
	"wick catalog protect":   "../titles/drm.md",
	"wick catalog unprotect": "../titles/drm.md",
	"wick catalog promote":   "../titles/previews.md",
	"wick catalog discard":   "../titles/previews.md",
	"wick catalog withdraw":  "../titles/takedown.md",
	"wick catalog release":   "../titles/takedown.md",
	"wick catalog delete":    "../titles/takedown.md",
	"wick profile":           "../titles/ladders.md",
	"wick warm":              "../start/concepts.md#encode-a-title-in-advance",
	"wick sign":              "../viewers/http.md#sign-urls",
	"wick keys":              "../viewers/http.md#sign-urls",
	"wick webhook":           "../titles/webhooks.md",
	"wick status":            "../cluster/monitoring.md",
	"wick config":            "../cluster/settings.md",
	"wick traffic":           "../cluster/monitoring.md#viewers-and-traffic",
	"wick catalog list":      "../titles/titles.md",
	"wick catalog show":      "../titles/titles.md",
	"wick story":             "../viewers/access-log.md",
	"wick drain":             "../cluster/machines.md",
	"wick remove":            "../cluster/machines.md",
	"wick restart":           "../cluster/operations.md#restart",
	"wick lease":             "../cluster/outages.md",
	"wick ledger":            "../cluster/backup.md",
	"wick recover":           "../cluster/recovery.md",
	"wick token":             "../cluster/tokens.md",
	"wick token rotate":      "../cluster/keys.md",
	"wick secret":            "../cluster/keys.md",
	"wick estimate":          "../cluster/sizing.md",
	"wick bench":             "../cluster/bench.md",
	"wick check":             "../cluster/bench.md",
}

func TestTheReferenceOfCommandsIsCurrent(t *testing.T) {
	var text strings.Builder
	root := rootCommand()
	for _, section := range append(root.Groups(), &cobra.Group{Title: "Other"}) {
		fmt.Fprintf(&text, "\n## %s\n| command | what it does | its own flags |\n|---|---|---|\n", strings.TrimSuffix(section.Title, ":"))
		for _, cmd := range root.Commands() {
			if cmd.GroupID == section.ID && !cmd.Hidden {
				writeCommandRows(&text, cmd)
			}
		}
	}
	text.WriteString("\n## Flags of `wick up`\n| flag | meaning |\n|---|---|\n")
	for line := range strings.Lines(upCommand().Flags().FlagUsages()) {
		flag, meaning, _ := strings.Cut(strings.TrimSpace(line), "  ")
		writeRow(&text, "`"+flag+"`", strings.TrimSpace(meaning))
	}
	generated.Check(t, "../../docs/reference/commands.md", "./internal/cli", text.String())
}

// writeCommandRows writes a row for a command, unless it only holds others, and then rows for those.
func writeCommandRows(text *strings.Builder, cmd *cobra.Command) {
	onlyHoldsOthers := cmd.HasSubCommands() && !cmd.HasLocalFlags()
	if !onlyHoldsOthers {
		usage := "`" + cmd.Parent().CommandPath() + " " + cmd.Use + "`"
		page := pageOfCommand(cmd)
		if page != "" {
			usage = fmt.Sprintf("[%s](%s)", usage, page)
		}
		writeRow(text, usage, cmd.Short, ownFlags(cmd))
	}
	for _, sub := range cmd.Commands() {
		writeCommandRows(text, sub)
	}
}

func pageOfCommand(cmd *cobra.Command) string {
	page := pagesOfCommands[cmd.CommandPath()]
	if page == "" && cmd.HasParent() {
		return pageOfCommand(cmd.Parent())
	}
	return page
}

// ownFlags lists a command's flags, without the sets that the page explains once for all commands.
func ownFlags(cmd *cobra.Command) string {
	if cmd.Name() == "up" {
		return "[below](#flags-of-wick-up)"
	}
	var names, shared []string
	if cmd.Flag("token-in-clear") != nil {
		shared = []string{"cluster", "server", "token", "token-in-clear"}
	}
	runsNodes := cmd.Flag("archive") != nil
	if runsNodes {
		ofNodes := pflag.NewFlagSet("node", pflag.ContinueOnError)
		new(nodeFlags).add(ofNodes)
		ofNodes.VisitAll(func(f *pflag.Flag) { shared = append(shared, f.Name) })
	}
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if !f.Hidden && !slices.Contains(shared, f.Name) {
			names = append(names, "`--"+f.Name+"`")
		}
	})
	if runsNodes {
		names = append(names, "and a node's settings, as for `wick up`")
	}
	return strings.Join(names, ", ")
}

func writeRow(text *strings.Builder, cells ...string) {
	for _, cell := range cells {
		text.WriteString("| " + strings.ReplaceAll(cell, "|", `\|`) + " ")
	}
	text.WriteString("|\n")
}

// The test above would pass with a generator that left something out.
func TestTheReferenceNamesEveryCommandAndFlag(t *testing.T) {
	text := manual(t, "reference/commands.md")
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Hidden {
			return
		}
		assert.True(t, strings.Contains(text, "`"+cmd.CommandPath()), "the page lacks %s", cmd.CommandPath())
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			isNamed := regexp.MustCompile("--" + f.Name + "[` ]").MatchString(text)
			isOnAnotherPage := f.Name == "token-in-clear"
			assert.True(t, isNamed || isOnAnotherPage || f.Hidden, "the page lacks --%s of %s", f.Name, cmd.CommandPath())
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand())
}

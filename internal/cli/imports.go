package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func importsCommand() *cobra.Command {
	var cancel string
	cmd := &cobra.Command{
		Use:   "imports",
		Short: "List the imports that are running, or cancel one",
		Long: `List the imports that any node is running, with how far each has come. To cancel one keeps the
titles that it has imported.`,
		Example: "  wick catalog imports\n  wick catalog imports --cancel n2-k3v7q2m4x6b5n7rtk3v7q2m4x6",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&cancel, "cancel", "", "stop the import with this `id`")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		show := func(i api.Import) {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is %s: %s\n", printable(i.ID), printable(i.State), describeProgress(i.ImportProgress))
		}
		if cancel != "" {
			state, err := client.CancelImport(cmd.Context(), cancel)
			if err == nil {
				show(state)
			}
			return err
		}
		running, err := client.Imports(cmd.Context())
		if err != nil {
			return err
		}
		for _, i := range running.Imports {
			show(i)
		}
		if len(running.Silent) > 0 {
			return fmt.Errorf("no answer from %s, which may run others", printable(strings.Join(running.Silent, ", ")))
		}
		if len(running.Imports) == 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "No import is running.")
		}
		return nil
	})
}

func describeProgress(p api.ImportProgress) string {
	text := fmt.Sprintf("%d of %d sources probed", p.Probed, p.Sources)
	if p.BytesRead > 0 {
		text += ", " + humanize.Bytes(uint64(p.BytesRead)) + " read"
	}
	if p.Imported > 0 {
		text += fmt.Sprintf(", %d imported", p.Imported)
	}
	if p.Bad > 0 {
		text += fmt.Sprintf(", %d bad", p.Bad)
	}
	return text
}

// showImport fills the bar by the bytes that have been read.
func (p *progress) showImport(state api.ImportProgress) {
	p.draw(state.Fraction, describeProgress(state), state.Probed == state.Sources)
}

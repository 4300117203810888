package cli

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"
)

// output is a command's standard output. It remembers a write that failed, so that no command has to.
type output struct {
	io.Writer
	failure atomic.Pointer[error]
	isLog   bool // of a command that runs until it is stopped, and owes nobody a result
}

func (o *output) Write(p []byte) (int, error) {
	n, err := o.Writer.Write(p)
	if err != nil {
		o.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}

// executeRoot runs a command line, and fails if its result could not be written.
func executeRoot(ctx context.Context, root *cobra.Command) error {
	// It is set only once the flags are parsed, or cobra would print its warnings about them there.
	out, prepare, help := &output{Writer: root.OutOrStdout()}, root.PersistentPreRunE, root.HelpFunc()
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		root.SetOut(out)
		return prepare(cmd, args)
	}
	root.SetHelpFunc(func(cmd *cobra.Command, args []string) {
		root.SetOut(out)
		help(cmd, args)
	})
	err := root.ExecuteContext(ctx)
	if failure := out.failure.Load(); err == nil && failure != nil && !out.isLog {
		return fmt.Errorf("the command was carried out, but its output is lost: %w", *failure)
	}
	return err
}

// runOnUnattended keeps a command that runs until it is stopped from ending, or failing, with its terminal or its log.
func runOnUnattended(cmd *cobra.Command) {
	systemOf(cmd.Context()).SurviveHangUps()
	if out, ok := cmd.OutOrStdout().(*output); ok {
		out.isLog = true
	}
}

// printOnce prints a secret that no command gives again. undo is the command that frees its name.
func printOnce(cmd *cobra.Command, secret, undo string) error {
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), secret); err != nil {
		return fmt.Errorf("the new secret could not be printed, so run %q, and repeat this: %w", undo, err)
	}
	return nil
}

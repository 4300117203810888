package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"
)

var stopSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

// endOnSecondSignal leaves a command that is stuck, as on a dead mount, to the next signal after the one
// that ended ctx. It is not for nodes, which get one from the terminal and another from "wick up".
func endOnSecondSignal(ctx context.Context) (cancel func() bool) {
	return context.AfterFunc(ctx, func() { signal.Reset(stopSignals...) })
}

// interruptible reads from r until ctx ends. A read of a terminal or a pipe would outlast a signal.
func interruptible(ctx context.Context, r io.Reader) io.ReadCloser {
	out, in := io.Pipe()
	stop := context.AfterFunc(ctx, func() { in.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer stop()
		_, err := io.Copy(in, r)
		in.CloseWithError(err)
	}()
	return out
}

// Package tcp opens the program's TCP sockets. Calling it in place of package net lets a whole cluster run inside one
// process, on a simulated network (test/bubble).
package tcp

import (
	"context"
	"net"
	"time"
)

// Stack opens sockets with the given settings.
type Stack interface {
	Dial(ctx context.Context, settings *net.Dialer, address string) (net.Conn, error)
	Listen(ctx context.Context, settings *net.ListenConfig, address string) (net.Listener, error)
}

// AckWatcher is a connection of another stack than the kernel's, which has no socket options to do these things.
type AckWatcher interface {
	// SetAckTimeout ends the connection once data has gone without an acknowledgement for so long.
	SetAckTimeout(time.Duration)
	// UnansweredFor reports whether data has gone without one for so long.
	UnansweredFor(time.Duration) bool
}

// Default is the stack that this process uses. It may be replaced only before the first socket is opened.
var Default Stack = Kernel{}

// Kernel is the operating system's stack.
type Kernel struct{}

// Dial implements Stack.
func (Kernel) Dial(ctx context.Context, settings *net.Dialer, address string) (net.Conn, error) {
	return settings.DialContext(ctx, "tcp", address)
}

// Listen implements Stack.
func (Kernel) Listen(ctx context.Context, settings *net.ListenConfig, address string) (net.Listener, error) {
	return settings.Listen(ctx, "tcp", address)
}

// Dialer gives a DialContext for an http.Transport.
func Dialer(settings *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return Default.Dial(ctx, settings, address)
	}
}

// Listen opens a port with the usual settings.
func Listen(address string) (net.Listener, error) {
	return Default.Listen(context.Background(), &net.ListenConfig{}, address)
}

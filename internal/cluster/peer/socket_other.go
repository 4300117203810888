//go:build !linux

package peer

import (
	"net"
	"time"
)

// setAckTimeout needs Linux. Elsewhere the write deadline and TCP keep-alives end a dead connection.
func setAckTimeout(net.Conn, time.Duration) {}

// unansweredFor needs Linux too.
func unansweredFor(net.Conn, time.Duration) bool { return false }

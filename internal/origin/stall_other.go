//go:build !linux

package origin

import (
	"net"
	"time"
)

// limitStall does nothing here; write deadlines still hold.
func limitStall(*net.TCPConn, time.Duration) {}

//go:build !linux

package origin

import (
	"errors"
	"net"
	"os"
	"time"
)

// limitStall does nothing here; write deadlines still hold.
func limitStall(*net.TCPConn, time.Duration) {}

func limitUnsent(*net.TCPConn, int) {}

func sinceLastData(*net.TCPConn) time.Duration { return 0 }

func createUnnamed(dir string) (*os.File, error) { return createAndUnlink(dir) }

// CreateInMemory gives a file that can pass to the next program. Only Linux has one that needs no disk.
func CreateInMemory() (*os.File, error) { return createAndUnlink(os.TempDir()) }

const sendsDirectly = false

func (*conn) sendParcel(*parcel, int64) (int64, error) { return 0, errors.ErrUnsupported }

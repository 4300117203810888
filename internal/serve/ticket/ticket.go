// Package ticket signs and checks the names that admitted viewers carry in their URLs.
//
// A ticket tells the scheduler which requests belong to one viewer. It gives no right to any media, so a
// ticket that is missing, forged or expired is no error: its request is treated like any that has none.
package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// Header has the ticket in the reply that admits a viewer.
	Header = "X-Wick-Ticket"
	// Lifetime is how long a ticket is honoured. It outlasts any title and its pauses.
	Lifetime = 48 * time.Hour
)

// A ticket is repeated on every line of a playlist, so it is short. Its bytes are the version (1),
// the tiers (1), the viewer (6), the time of issue in Unix milliseconds (6) and the start of an HMAC (7).
// From cluster version 8 on, the high bits of the tiers' byte have the delay, in steps of delayStep.
const (
	version    = 1
	tiersBits  = 3
	delayStep  = 100 * time.Millisecond
	maxDelay   = (1<<(8-tiersBits) - 1) * delayStep
	viewerBits = 48
	issuedBits = 48
	fieldsSize = 14
	macSize    = 7
)

var encoding = base64.RawURLEncoding

// Ticket says that a viewer was admitted to a title.
type Ticket struct {
	Viewer wire.ViewerID
	Tiers  int // how many tiers of the ladder it was given
	Issued time.Time
	// Delayed is how long a fault kept the viewer waiting to be let in, which counts towards its start.
	Delayed time.Duration
}

// NewViewer draws an id.
func NewViewer() wire.ViewerID { return 1 + rand.N[wire.ViewerID](1<<viewerBits-1) }

// Key signs tickets. All nodes share it.
type Key []byte

// Sign gives the text of a ticket, which holds for every revision and track of a title.
func (k Key) Sign(t Ticket, title media.TitleID) string {
	fields := binary.BigEndian.AppendUint64(nil, uint64(t.Viewer))
	steps := byte(min(t.Delayed, maxDelay).Round(delayStep) / delayStep)
	fields[0], fields[1] = version, steps<<tiersBits|byte(t.Tiers)
	issued := binary.BigEndian.AppendUint64(nil, uint64(t.Issued.UnixMilli()))
	fields = append(fields, issued[2:]...)
	return encoding.EncodeToString(append(fields, k.mac(fields, title)...))
}

// Check reads a ticket, and reports whether this key signed it for the title and it has not expired.
func (k Key) Check(text string, title media.TitleID, now time.Time) (Ticket, bool) {
	if len(k) == 0 || len(text) != encoding.EncodedLen(fieldsSize+macSize) {
		return Ticket{}, false
	}
	raw, err := encoding.DecodeString(text)
	if err != nil || len(raw) != fieldsSize+macSize || raw[0] != version {
		return Ticket{}, false
	}
	fields, mac := raw[:fieldsSize], raw[fieldsSize:]
	if !hmac.Equal(mac, k.mac(fields, title)) {
		return Ticket{}, false
	}
	t := Ticket{
		Viewer:  wire.ViewerID(binary.BigEndian.Uint64(fields) % (1 << viewerBits)),
		Tiers:   int(fields[1] % (1 << tiersBits)),
		Delayed: time.Duration(fields[1]>>tiersBits) * delayStep,
		Issued:  time.UnixMilli(int64(binary.BigEndian.Uint64(fields[6:]) % (1 << issuedBits))),
	}
	if now.Sub(t.Issued) > Lifetime {
		return Ticket{}, false
	}
	return t, true
}

func (k Key) mac(fields []byte, title media.TitleID) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write(fields)
	mac.Write([]byte(title.Base()))
	return mac.Sum(nil)[:macSize]
}

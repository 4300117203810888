package signing

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
)

// A URL that a named token has asked for carries that token's id under its signature, and ends with the token.
// The ledger lists the revoked ids, and not the good ones: a recovery may lose a token, and must not stop its viewers.

// TokenID is the start of a token's SHA-256, in hexadecimal. It is no secret. Unlike a name, it is never used twice.
type TokenID string

const tokenIDBytes = 8

// TokenIDOf takes a token's SHA-256.
func TokenIDOf(hash []byte) TokenID { return TokenID(fmt.Sprintf("%.*x", tokenIDBytes, hash)) }

func (id TokenID) valid() bool { return len(id) == 2*tokenIDBytes && isHex(string(id)) }

// RevokeToken gives the setting that ends a token's URLs within the grace. The time is part of its name, so two
// revocations of one token both stand after a merge, and the earlier counts.
func RevokeToken(id TokenID, now time.Time, grace time.Duration) ledger.Setting {
	return ledger.Switch(fmt.Sprintf("%s%s/%d", ledger.RevokedTokenPrefix, id, retirement(now, grace).Unix()), true)
}

// tokenEnds reads the settings that RevokeToken gave.
func tokenEnds(revocations []ledger.Setting) map[TokenID]time.Time {
	ends := map[TokenID]time.Time{}
	for _, s := range revocations {
		id, unix, _ := strings.Cut(strings.TrimPrefix(s.Name, ledger.RevokedTokenPrefix), "/")
		seconds, _ := strconv.ParseInt(unix, 10, 64) // 0 is a revocation with no grace
		if end, known := ends[TokenID(id)]; !known || seconds < end.Unix() {
			ends[TokenID(id)] = time.Unix(seconds, 0).UTC()
		}
	}
	return ends
}

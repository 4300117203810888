package settings

import (
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/source"
)

func parseSwitch(text string) (string, error) {
	switch text {
	case "on", "true":
		return string(On), nil
	case "off", "false":
		return string(Off), nil
	}
	return "", fmt.Errorf("is on or off, and not %.60q", text)
}

func parseNetwork(text string) (string, error) {
	network, err := netip.ParsePrefix(text)
	if addr, bad := netip.ParseAddr(text); bad == nil {
		network, err = addr.Prefix(addr.BitLen())
	}
	if err != nil {
		return "", fmt.Errorf("%q is not an address, or a network such as 10.0.0.0/8", text)
	}
	return network.Masked().String(), nil
}

func parseOrigin(text string) (string, error) {
	site, ok := origin.ParseOrigin(text)
	if !ok {
		return "", fmt.Errorf("%q is not an origin such as http://localhost:3000; --public allows all", text)
	}
	return site, nil
}

func parsePrefix(text string) (string, error) { return text, source.Prefixes{text}.Check() }

func parseBucket(text string) (string, error) {
	if _, _, err := bucket.Parse(text); err != nil {
		return "", fmt.Errorf("takes s3://BUCKET/PREFIX, or none: %w", err)
	}
	return strings.TrimRight(text, "/"), nil
}

func parseCount(text string) (string, error) {
	const most = 1000
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		return "", fmt.Errorf("is a number from 1 to %d, and not %.60q", most, text)
	}
	return strconv.Itoa(n), nil
}

var spanForm = regexp.MustCompile(`^([1-9]\d{0,4})([mhd])$`)

// ParseSpan reads a length of time such as 30m, 6h or 90d. It gives zero for any other text.
func ParseSpan(text string) time.Duration {
	parts := spanForm.FindStringSubmatch(text)
	if parts == nil {
		return 0
	}
	count, _ := strconv.Atoi(parts[1]) // they are digits
	return time.Duration(count) * map[string]time.Duration{"m": time.Minute, "h": time.Hour, "d": 24 * time.Hour}[parts[2]]
}

func spanOfAtLeast(least string) func(string) (string, error) {
	return func(text string) (string, error) {
		if ParseSpan(text) < ParseSpan(least) {
			return "", fmt.Errorf("is a whole number of minutes, hours or days, such as 6h or 90d, and at least %s, and not %.60q", least, text)
		}
		return text, nil
	}
}

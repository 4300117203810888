package audience

import (
	"strconv"
	"strings"
)

// PageOf gives the slice of titles that one of Keep's settings is about. The others are about viewers of all titles.
func PageOf(setting string) (slice int, isPage bool) {
	digits, isPage := strings.CutPrefix(setting, pagePrefix)
	slice, err := strconv.Atoi(digits)
	return slice, isPage && err == nil
}

package origin

import (
	"net/http"
	"strconv"
	"strings"
)

// wantedRanges gives the ranges of bytes that a request asks for, if any. RFC 9110, in section 14.2, has a server
// ignore the header on any method but GET, and in any unit that it does not know.
func wantedRanges(r *http.Request) (ranges string, wanted bool) {
	unit, ranges, _ := strings.Cut(r.Header.Get("Range"), "=")
	return ranges, r.Method == http.MethodGet && strings.EqualFold(unit, "bytes")
}

// forServeContent gives a request whose Range http.ServeContent reads as RFC 9110 does.
func forServeContent(r *http.Request, size int) *http.Request {
	plain := &http.Request{Method: r.Method, Header: r.Header.Clone()}
	plain.Header.Del("Range")
	if ranges, wanted := wantedRanges(r); wanted {
		if ranges == "-0" { // it would send a range that ends before it starts
			ranges = strconv.Itoa(size) + "-"
		}
		plain.Header.Set("Range", "bytes="+ranges)
	}
	return plain
}

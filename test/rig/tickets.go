//go:build linux

package rig

import "regexp"

var (
	viewersPlaylist = regexp.MustCompile(`viewer/(\w+/index\.m3u8)`)
	viewersOwn      = regexp.MustCompile(`#EXT-X-CONTENT-STEERING.*\n|\?v=[\w-]+`)
)

// WithoutTicket gives a viewer's playlist or manifest as it is for all viewers alike.
func WithoutTicket(text []byte) []byte {
	return viewersOwn.ReplaceAll(viewersPlaylist.ReplaceAll(text, []byte("$1")), nil)
}

package origin

import (
	"cmp"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/serve/signing"
)

// Access says who may fetch media by unsigned URLs. The zero value lets nobody.
type Access struct {
	// Public lets everybody.
	Public bool
	// Local lets programs on this machine and the node's own page, for a node that listens on
	// loopback. A browser there also runs other sites' pages, and a proxy there asks for other machines.
	// Both are kept out.
	Local bool
	// Origins, such as https://dev.example:8443, are as welcome as the node's own under Local.
	// Their pages may always send credentials, which a front may ask for.
	Origins []string
}

var (
	anySite    = []string{"*"}
	ownOrigin  = []string{"same-origin"}
	anyOrigin  = []string{"cross-origin"}
	whichSite  = []string{"Origin"}
	granted    = []string{"true"}
	whoIsAsker = []string{"Origin, Referer, Sec-Fetch-Site"}
	exposed    = []string{"CMSD-Dynamic, Content-Range, ETag, Link, Retry-After, Server-Timing, X-Wick-Revision, X-Wick-Saved, X-Wick-Start, X-Wick-Ticket, X-Wick-Unsaved"}
)

// shareWith lets a player on a page of this origin read the reply.
func shareWith(h http.Header, origin []string) {
	h["Access-Control-Allow-Origin"] = origin
	h["Access-Control-Expose-Headers"] = exposed
	h["Timing-Allow-Origin"] = origin
}

// shareWithSite also lets the page send cookies, which a browser refuses under a star.
func shareWithSite(h http.Header, site string) {
	shareWith(h, []string{site})
	h["Access-Control-Allow-Credentials"] = granted
}

// shareWithAll lets any page read the reply. Unless sites are named, the answer is fixed, which spares caches a Vary.
func (a Access) shareWithAll(h http.Header, r *http.Request) {
	if len(a.Origins) > 0 {
		h["Vary"] = whichSite
	}
	if site := r.Header.Get("Origin"); slices.Contains(a.Origins, site) {
		shareWithSite(h, site)
	} else {
		shareWith(h, anySite)
	}
}

// accessHeaders are all that a judgement may set.
var accessHeaders = []string{
	"Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Timing-Allow-Origin", "Access-Control-Allow-Credentials",
	"Cross-Origin-Resource-Policy", "Vary",
}

// judgeAccess holds the request to the present rule, which an operator may have changed while it waited.
func (x *exchange) judgeAccess() {
	rule, h := x.cfg.Access(), x.w.Header()
	if rule == x.judgedBy {
		return
	}
	if x.judgedBy != nil {
		if strings.HasSuffix(h.Get("Vary"), "Accept-Encoding") {
			defer varyByEncoding(h)
		}
		for _, name := range accessHeaders {
			delete(h, name)
		}
	}
	x.judgedBy, x.denied = rule, nil
	if strings.HasPrefix(x.r.URL.Path, signing.Root) {
		rule.shareWithAll(h, x.r) // access rests on the URL alone, never on cookies
	} else {
		x.denied = rule.check(h, x.r, x.cfg.Limits)
	}
}

// check judges a request for an unsigned URL, and sets the headers that hold a browser to the answer.
func (a Access) check(h http.Header, r *http.Request, limits Limits) error {
	if a.Public || !a.Local {
		a.shareWithAll(h, r)
		if a.Public {
			return nil
		}
		return errUnsigned
	}
	h["Vary"] = whoIsAsker
	if cameByProxy(r, limits) {
		return errProxied
	}
	if !namesLoopback(r.Host) { // a site can point its own name at loopback
		return errForeign
	}
	// A video element names its page only as the referrer.
	if page := originOf(cmp.Or(r.Header.Get("Origin"), r.Referer())); slices.Contains(a.Origins, page) {
		shareWithSite(h, page)
		h["Cross-Origin-Resource-Policy"] = anyOrigin // or a 304 would leave a stricter one in the browser's cache
		return nil
	}
	// Where a browser does not say who asks, it enforces this itself.
	h["Cross-Origin-Resource-Policy"] = ownOrigin
	switch site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin"); {
	case site != "" && site != "same-origin" && site != "none":
		return errForeign
	case origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host:
		return errForeign
	}
	return nil
}

var proxyHeaders = []string{"Forwarded", "Via", "Cdn-Loop", "X-Real-Ip", "X-Client-Ip", "True-Client-Ip", "Cf-Connecting-Ip"}

// isProxyHeader reports whether proxies and CDNs add the header of this canonical name.
func isProxyHeader(name string) bool {
	return strings.HasPrefix(name, "X-Forwarded-") || slices.Contains(proxyHeaders, name)
}

// cameByProxy reports whether anything suggests that a proxy has passed the request on. A local program that
// shares a trusted proxy's address can't be told from it, and so counts too.
func cameByProxy(r *http.Request, limits Limits) bool {
	for name := range r.Header {
		if isProxyHeader(name) {
			return true
		}
	}
	// A bare proxy_pass of nginx adds no header, but speaks HTTP/1.0, which no player does.
	return !r.ProtoAtLeast(1, 1) || limits.trusts(sender(r))
}

// namesLoopback reads a Host header.
func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	addr, _ := netip.ParseAddr(name) // the zero address is not loopback
	return addr.IsLoopback() || strings.EqualFold(name, "localhost")
}

func originOf(page string) string {
	u, err := url.Parse(page)
	if err != nil || u.Host == "" {
		return ""
	}
	return u.Scheme + "://" + u.Host
}

// ParseOrigin reads the address of a site, and spells it as browsers do.
func ParseOrigin(text string) (origin string, ok bool) {
	u, err := url.Parse(strings.ToLower(text))
	if err != nil || u.Hostname() == "" || strings.Contains(u.Host, "*") || strings.TrimSuffix(u.String(), "/") != originOf(u.String()) {
		return "", false
	}
	usual, ok := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return u.Scheme + "://" + strings.TrimSuffix(u.Host, usual), ok
}

package api

import (
	"context"
	"net/http"
	"net/url"
	"reflect"
	"strings"
)

// Each route of the API is declared once, in routes.go, with the types of its request and its answer. The server
// binds a handler to it, the client calls it, and docs/openapi.yaml is generated from it. So the compiler holds the
// first two to the same types, and a test holds the third.

// Root starts the path of every route.
const Root = "/api/v1"

// Operation is what is known of a route, whatever its types.
type Operation struct {
	ID           string
	Method, Path string
	Request      reflect.Type
	Reply        reflect.Type
	Options
}

// Options are the ways in which routes differ. With none, a route is for the admin token and takes no query.
type Options struct {
	Query []Parameter
	// Role is the kind of named token that may use the route too.
	Role Role
	// ByClusterFile routes take the operator's certificate in place of a token.
	ByClusterFile bool
	// Decides marks a change that is held to the place which it names.
	Decides bool
	// TakesDown routes answer only once their change holds on every node.
	TakesDown bool
	// PutsOnAir marks those of them that may also give viewers something new.
	PutsOnAir bool
	// WhileUpgrading lets a change in before the cluster's version has risen.
	WhileUpgrading bool
	// Statuses are those with which it succeeds, unless that is only 200.
	Statuses []int
}

// Parameter is one that a query may have. A node refuses any other.
type Parameter struct {
	Name        string
	Type        string // string, integer, boolean, or array for a string that may be repeated
	Description string
	Values      []string // all that it can be, if those are few
}

// Pattern is the operation as an http.ServeMux takes it.
func (o *Operation) Pattern() string { return o.Method + " " + o.Path }

// None stands for a request without a body, and for an answer that is an empty object.
type None struct{}

// CSV stands for a body that is a catalogue, of up to 32 MiB.
type CSV []byte

// Backup stands for a body that is a backup of the ledger.
type Backup []byte

// Operations lists every route.
var Operations []*Operation

// Route is an Operation with its types.
type Route[Request, Reply any] struct {
	*Operation
	target string // the path, with as much of it and of its query as has been filled in
}

func route[Request, Reply any](id, pattern string, options Options) Route[Request, Reply] {
	method, path, _ := strings.Cut(pattern, " ")
	operation := &Operation{id, method, Root + path, reflect.TypeFor[Request](), reflect.TypeFor[Reply](), options}
	Operations = append(Operations, operation)
	return Route[Request, Reply]{operation, operation.Path}
}

// at fills in the variables of the path, in order.
func (r Route[Request, Reply]) at(values ...string) Route[Request, Reply] {
	for _, value := range values {
		before, rest, _ := strings.Cut(r.target, "{")
		_, after, _ := strings.Cut(rest, "}")
		r.target = before + url.PathEscape(value) + after
	}
	return r
}

// with adds a parameter to the query, unless its value is empty.
func (r Route[Request, Reply]) with(name, value string) Route[Request, Reply] {
	if value == "" {
		return r
	}
	separator := "?"
	if strings.Contains(r.target, "?") {
		separator = "&"
	}
	r.target += separator + name + "=" + url.QueryEscape(value)
	return r
}

// ifSet is the value of a parameter that is only ever 1.
func ifSet(set bool) string {
	if set {
		return "1"
	}
	return ""
}

// call sends a request as JSON, and reads its answer.
func (r Route[Request, Reply]) call(ctx context.Context, c *Client, request Request) (reply Reply, err error) {
	if r.Decides {
		c, err = c.forChange(ctx)
		if err != nil {
			return reply, err
		}
	}
	var body any = request
	if _, hasNone := body.(None); hasNone {
		body = nil
	}
	var into any = &reply
	if _, wantsNone := into.(*None); wantsNone {
		into = nil
	}
	err = c.Call(ctx, r.Method, r.target, body, into)
	return reply, err
}

// do is call for those who need no answer.
func (r Route[Request, Reply]) do(ctx context.Context, c *Client, request Request) error {
	_, err := r.call(ctx, c, request)
	return err
}

// Reads reports whether the operation changes nothing.
func (o *Operation) Reads() bool { return o.Method == http.MethodGet }

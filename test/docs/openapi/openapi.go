// Package openapi writes docs/openapi.yaml from the routes, the types and the comments of package api.
package openapi

import (
	"cmp"
	_ "embed"
	"errors"
	"maps"
	"net/http"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// These are the parts that no route declares. The paths go on where the first ends, and the schemas where the second does.
var (
	//go:embed head.yaml
	head string
	//go:embed components.yaml
	components string
)

// Generate gives the file's text. It reads the source in the repository at root.
func Generate(root string) (string, error) {
	said, err := readComments(filepath.Join(root, "internal/serve/accesslog"), filepath.Join(root, "internal/operate/api"))
	if err != nil {
		return "", err
	}
	s := schemas{said, map[string]*yaml.Node{}}
	s.schemaOf(reflect.TypeFor[api.Error]())
	s.schemaOf(reflect.TypeFor[api.Event]())

	paths, items := mapping(), map[string]*yaml.Node{}
	inSourceOrder := func(a, b *api.Operation) int { return cmp.Compare(s.order[variableOf(a)], s.order[variableOf(b)]) }
	for _, o := range slices.SortedFunc(slices.Values(api.Operations), inSourceOrder) {
		method, operation := strings.ToLower(o.Method), s.operation(o)
		if item := items[o.Path]; item != nil {
			extend(item, method, operation)
			continue
		}
		items[o.Path] = mapping(method, operation)
		extend(paths, o.Path, items[o.Path])
	}
	named := mapping()
	for _, name := range slices.Sorted(maps.Keys(s.components)) {
		extend(named, name, s.components[name])
	}
	pathsText, pathsErr := indented(1, paths)
	namedText, namedErr := indented(2, named)
	return head + pathsText + components + namedText, errors.Join(pathsErr, namedErr)
}

func variableOf(o *api.Operation) string { return strings.ToUpper(o.ID[:1]) + o.ID[1:] }

func (s schemas) operation(o *api.Operation) *yaml.Node {
	variable := variableOf(o)
	summary, details, _ := strings.Cut(sentence(variable, s.of[variable])+" ", ". ")
	operation := mapping("operationId", o.ID, "tags", []string{s.sections[variable]}, "summary", summary,
		"description", details+describeOptions(o.Options), "parameters", parameters(o))

	if o.Request != reflect.TypeFor[api.None]() {
		extend(operation, "requestBody", oneLine("required", needsBody(o.Request), "content", s.content(o.Request)))
	}
	reply := s.content(o.Reply)
	if o.TakesDown {
		both := []*yaml.Node{s.schemaOf(o.Reply), s.schemaOf(reflect.TypeFor[api.Unconfirmed]())}
		reply = oneLine("application/json", oneLine("schema", oneLine("allOf", both)))
	}
	if o == api.ImportCatalog.Operation {
		s.schemaOf(reflect.TypeFor[api.ImportEvent]())
		extend(reply, api.ProgressType, oneLine("schema", oneLine("type", "string", "description", "Each line is an ImportEvent.")))
	}
	statuses := o.Statuses
	if statuses == nil {
		statuses = []int{http.StatusOK}
	}
	responses := mapping()
	for _, status := range statuses {
		extend(responses, strconv.Itoa(status), oneLine("description", http.StatusText(status), "content", reply))
	}
	extend(operation, "responses", extend(responses, "default", reference("responses/Refusal")))
	if o == api.AddWebhook.Operation {
		extend(operation, "callbacks", oneLine("event", reference("callbacks/event")))
	}
	return operation
}

func describeOptions(o api.Options) string {
	text := "It takes the admin token."
	if o.Role != "" {
		text = "It takes the admin token, or one with the role `" + string(o.Role) + "`."
	}
	if o.ByClusterFile {
		text = "It is for wick's own commands, which call the peer port with the operator's certificate. No token will do."
	}
	if o.TakesDown {
		text += " It answers once the change holds on every node, so allow it a minute."
	}
	return text
}

var pathVariable = regexp.MustCompile(`\{(\w+)\}`)

func parameters(o *api.Operation) (list []*yaml.Node) {
	for _, variable := range pathVariable.FindAllStringSubmatch(o.Path, -1) {
		list = append(list, oneLine("name", variable[1], "in", "path", "required", true, "schema", oneLine("type", "string")))
	}
	for _, p := range o.Query {
		var values []*yaml.Node
		for _, value := range p.Values {
			values = append(values, &yaml.Node{Kind: yaml.ScalarNode, Value: value}) // with no tag, so that 1 is a number
		}
		schema := oneLine("type", p.Type, "enum", values)
		if p.Type == "array" {
			extend(schema, "items", oneLine("type", "string"))
		}
		list = append(list, oneLine("name", p.Name, "in", "query", "schema", schema, "description", p.Description))
	}
	if o.Request == reflect.TypeFor[api.CSV]() {
		list = append(list, reference("parameters/protect"))
	}
	if o.Decides {
		list = append(list, reference("parameters/place"), reference("parameters/idempotencyKey"))
	}
	return list
}

func (s schemas) content(body reflect.Type) *yaml.Node {
	switch body {
	case reflect.TypeFor[api.CSV]():
		return oneLine("text/csv", oneLine("schema", oneLine("type", "string", "description", "A catalogue of up to 32 MiB.")))
	case reflect.TypeFor[api.Backup]():
		return oneLine("application/octet-stream", oneLine("schema", oneLine("type", "string", "format", "binary")))
	}
	return oneLine("application/json", oneLine("schema", s.schemaOf(body)))
}

func needsBody(body reflect.Type) bool {
	mayBeEmpty := []reflect.Type{reflect.TypeFor[api.CSV](), reflect.TypeFor[api.RotateRequest]()}
	return !slices.Contains(mayBeEmpty, body)
}

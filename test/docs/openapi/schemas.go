package openapi

import (
	"encoding"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// schemas describes Go types as encoding/json writes them. Each struct becomes a component under its own name.
type schemas struct {
	comments
	components map[string]*yaml.Node
}

func reference(to string) *yaml.Node { return oneLine("$ref", "#/components/"+to) }

// schemaOf takes the values that a string may have, if they are few.
func (s schemas) schemaOf(t reflect.Type, values ...string) *yaml.Node {
	switch {
	case t.Kind() == reflect.Pointer:
		return s.schemaOf(t.Elem(), values...)
	case t == reflect.TypeFor[api.None]():
		return oneLine("type", "object")
	case t == reflect.TypeFor[api.Date]():
		return oneLine("type", "string", "nullable", true)
	case t == reflect.TypeFor[time.Time]():
		return oneLine("type", "string", "format", "date-time")
	case t == reflect.TypeFor[[]byte]():
		return oneLine("type", "string", "format", "byte")
	case t.Kind() == reflect.String, t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return oneLine("type", "string", "enum", values)
	}
	switch t.Kind() {
	case reflect.Bool:
		return oneLine("type", "boolean")
	case reflect.Float64:
		return oneLine("type", "number")
	case reflect.Int, reflect.Uint32:
		return oneLine("type", "integer")
	case reflect.Int64, reflect.Uint64:
		return oneLine("type", "integer", "format", "int64")
	case reflect.Slice, reflect.Array:
		return oneLine("type", "array", "items", s.schemaOf(t.Elem(), values...))
	case reflect.Map:
		return oneLine("type", "object", "additionalProperties", s.schemaOf(t.Elem(), values...))
	case reflect.Struct:
		s.addComponent(t)
		return reference("schemas/" + t.Name())
	}
	panic("there is no schema for " + t.String())
}

func (s schemas) addComponent(t reflect.Type) {
	if s.components[t.Name()] != nil {
		return
	}
	fields := fieldsOf(t)
	component := mapping("type", "object", "description", withJSONNames(sentence(t.Name(), s.of[t.Name()]), fields))
	s.components[t.Name()] = component

	var required []string
	properties := mapping()
	for _, f := range fields {
		if !f.optional {
			required = append(required, f.jsonName)
		}
		schema := s.schemaOf(f.Type, strings.FieldsFunc(f.Tag.Get("enum"), func(c rune) bool { return c == ',' })...)
		description := sentence("`"+f.jsonName+"`", withJSONNames(s.of[f.owner+"."+f.Name], fields))
		if isReference := schema.Content[0].Value == "$ref"; isReference && description != "" {
			schema = oneLine("allOf", []*yaml.Node{schema}) // a reference can have nothing beside it
		}
		extend(properties, f.jsonName, extend(schema, "description", description))
	}
	extend(component, "required", required, "properties", properties)
}

type field struct {
	reflect.StructField
	owner    string // the struct that declares it
	jsonName string
	optional bool
}

// fieldsOf lists a struct's fields, with those of the structs that it embeds.
func fieldsOf(t reflect.Type) (fields []field) {
	for f := range t.Fields() {
		if f.Anonymous {
			fields = append(fields, fieldsOf(f.Type)...)
			continue
		}
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		fields = append(fields, field{f, t.Name(), name, strings.Contains(options, "omit")})
	}
	return fields
}

var capitalised = regexp.MustCompile(`[A-Z][\w-]*`)

// withJSONNames respells the fields that a comment names.
func withJSONNames(comment string, fields []field) string {
	return capitalised.ReplaceAllStringFunc(comment, func(word string) string {
		for _, f := range fields {
			if f.Name == word {
				return "`" + f.jsonName + "`"
			}
		}
		return word
	})
}

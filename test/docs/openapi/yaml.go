package openapi

import (
	"bytes"
	"strings"

	"go.yaml.in/yaml/v3"
)

// mapping makes a YAML mapping from keys and values in turn. It keeps their order, and leaves out empty values.
func mapping(pairs ...any) *yaml.Node { return extend(&yaml.Node{Kind: yaml.MappingNode}, pairs...) }

// oneLine is mapping, written in braces.
func oneLine(pairs ...any) *yaml.Node {
	return extend(&yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle}, pairs...)
}

func extend(to *yaml.Node, pairs ...any) *yaml.Node {
	for i := 0; i < len(pairs); i += 2 {
		value := nodeOf(pairs[i+1])
		if value.Value != "" || len(value.Content) > 0 {
			to.Content = append(to.Content, nodeOf(pairs[i]), value)
		}
	}
	return to
}

func nodeOf(value any) *yaml.Node {
	switch value := value.(type) {
	case *yaml.Node:
		return value
	case []*yaml.Node:
		return &yaml.Node{Kind: yaml.SequenceNode, Content: value}
	}
	node := new(yaml.Node)
	_ = node.Encode(value) // only text, flags and lists of text get here
	if node.Kind == yaml.SequenceNode {
		node.Style = yaml.FlowStyle
	}
	return node
}

// indented writes a node so that it can follow a key at some depth.
func indented(depth int, node *yaml.Node) (string, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(node); err != nil {
		return "", err
	}
	var out strings.Builder
	for line := range strings.Lines(text.String()) {
		out.WriteString(strings.Repeat("  ", depth) + line)
	}
	return out.String(), nil
}

package openapi

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
)

// comments is what the source says, which reflection can't see.
type comments struct {
	of       map[string]string    // by the name of a type or a variable, or by Type.Field
	sections map[string]string    // by a variable's name, the comment on its group
	order    map[string]token.Pos // by a variable's name, its place in its file
}

func readComments(folders ...string) (comments, error) {
	c := comments{of: map[string]string{}, sections: map[string]string{}, order: map[string]token.Pos{}}
	for _, folder := range folders {
		paths, err := filepath.Glob(filepath.Join(folder, "*.go"))
		if err != nil {
			return c, err
		}
		for _, path := range paths {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
			if err != nil {
				return c, err
			}
			for _, declaration := range file.Decls {
				if group, isGroup := declaration.(*ast.GenDecl); isGroup {
					c.add(group)
				}
			}
		}
	}
	return c, nil
}

func (c comments) add(group *ast.GenDecl) {
	for _, spec := range group.Specs {
		switch spec := spec.(type) {
		case *ast.ValueSpec:
			name := spec.Names[0].Name
			c.of[name], c.sections[name] = textOf(spec.Doc), textOf(group.Doc)
			c.order[name] = spec.Pos()
		case *ast.TypeSpec:
			c.of[spec.Name.Name] = textOf(group.Doc)
			if fields, isStruct := spec.Type.(*ast.StructType); isStruct {
				c.addFields(spec.Name.Name, fields)
			}
		}
	}
}

func (c comments) addFields(owner string, fields *ast.StructType) {
	for _, field := range fields.Fields.List {
		for _, name := range field.Names {
			c.of[owner+"."+name.Name] = textOf(field.Doc, field.Comment)
		}
	}
}

func textOf(groups ...*ast.CommentGroup) string {
	var words []string
	for _, group := range groups {
		words = append(words, strings.Fields(group.Text())...)
	}
	return strings.Join(words, " ")
}

// sentence turns a comment such as "Name is the title's name" into "The title's name."
func sentence(name, comment string) string {
	for _, opening := range []string{name + " is ", name + " are ", name + " "} {
		comment = strings.TrimPrefix(comment, opening)
	}
	if comment == "" {
		return ""
	}
	return strings.ToUpper(comment[:1]) + strings.TrimSuffix(comment[1:], ".") + "."
}

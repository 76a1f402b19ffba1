package reference

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// source reads the comments in a checkout.
type source struct{ root string }

// specs returns the constants, variables and types that the files which match a pattern declare, in order.
func (s source) specs(pattern string) (all []ast.Spec, err error) {
	paths, err := filepath.Glob(filepath.Join(s.root, pattern))
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			if group, is := declaration.(*ast.GenDecl); is {
				all = append(all, group.Specs...)
			}
		}
	}
	return all, err
}

// description turns a comment such as "Listen is the port." into "The port.". A note on security is for the code's readers alone.
func description(name string, above, beside *ast.CommentGroup) string {
	text, _, _ := strings.Cut(above.Text()+beside.Text(), "SECURITY:")
	return sentence(regexp.MustCompile(`^`+name+` ((is|are|means that) )?`).ReplaceAllString(text, ""))
}

// constants tabulates the values of a file's constants of one type, or of the untyped ones whose names have that prefix.
func (s source) constants(file, kind string, header ...string) (string, error) {
	specs, err := s.specs(file)
	if err != nil {
		return "", err
	}
	var rows [][]string
	for _, spec := range specs {
		constant, is := spec.(*ast.ValueSpec)
		if !is || len(constant.Values) != 1 {
			continue
		}
		name := constant.Names[0].Name
		typed, _ := constant.Type.(*ast.Ident)
		value, isLiteral := constant.Values[0].(*ast.BasicLit)
		if isLiteral && (typed != nil && typed.Name == kind || typed == nil && strings.HasPrefix(name, kind)) {
			// A comment such as "404: there is none" fills two columns.
			cells := strings.SplitN(description(name, constant.Doc, constant.Comment), ": ", len(header)-1)
			cells[len(cells)-1] = sentence(cells[len(cells)-1])
			rows = append(rows, append([]string{quoted(strings.Trim(value.Value, `"`))}, cells...))
		}
	}
	return table(header, rows)
}

// sentinels tabulates the errors that a Go file exports.
func (s source) sentinels(file string) (string, error) {
	specs, err := s.specs(file)
	if err != nil {
		return "", err
	}
	var rows [][]string
	for _, spec := range specs {
		if value, is := spec.(*ast.ValueSpec); is && strings.HasPrefix(value.Names[0].Name, "Err") {
			rows = append(rows, []string{quoted(value.Names[0].Name), description(value.Names[0].Name, value.Doc, value.Comment)})
		}
	}
	return table([]string{"Error", "Meaning"}, rows)
}

// sdkCodes tabulates a TypeScript list that has one string, and its comment, on each line.
func (s source) sdkCodes(file string) (string, error) {
	text, err := os.ReadFile(filepath.Join(s.root, file))
	if err != nil {
		return "", err
	}
	var rows [][]string
	for _, match := range regexp.MustCompile(`(?m)^ +'(\w+)',(?: // (.*))?$`).FindAllStringSubmatch(string(text), -1) {
		rows = append(rows, []string{quoted(match[1]), sentence(match[2])})
	}
	return table([]string{"Code", "Meaning"}, rows)
}

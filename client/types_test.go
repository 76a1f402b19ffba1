package client_test

import (
	"bytes"
	"flag"
	"fmt"
	"go/ast"
	"go/doc"
	"go/format"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

var update = flag.Bool("update", false, "rewrite types.go")

// The engine declares the types that this package offers, and go doc shows no fields or methods of an alias.
// So types.go repeats them in its comments. To offer another type, add its alias there, and run this test with -update.
func TestTheAliasesShowTheEnginesDeclarations(t *testing.T) {
	files, engine := token.NewFileSet(), map[string]*doc.Type{}
	for _, name := range []string{"reading", "following", "sending"} {
		var parsed []*ast.File
		for _, path := range must.Get(filepath.Glob("../internal/engine/" + name + "/*.go")) {
			parsed = append(parsed, must.Get(parser.ParseFile(files, path, nil, parser.ParseComments)))
		}
		for _, declared := range must.Get(doc.NewFromFiles(files, parsed, name)).Types {
			engine[name+"."+declared.Name] = declared
		}
	}
	source := func(node any) string {
		var text bytes.Buffer
		must.NoError(t, format.Node(&text, files, node))
		return regexp.MustCompile(`\b(reading|following|sending)\.([A-Z])`).ReplaceAllString(text.String(), "$2")
	}
	comment := func(text, indent string) string {
		return regexp.MustCompile(`(?m)^`).ReplaceAllString(strings.TrimSpace(text), "//"+indent) + "\n"
	}

	old := must.Get(os.ReadFile("types.go"))
	imports, _, _ := strings.Cut(string(old), ")\n")
	want := bytes.NewBufferString(imports + ")\n")
	for _, alias := range regexp.MustCompile(`(?m)^type \w+ = (.+)$`).FindAllStringSubmatch(string(old), -1) {
		declared := engine[alias[1]]
		declared.Decl.Doc = nil
		outline := string(must.Get(format.Source([]byte(source(declared.Decl)))))
		for _, method := range declared.Methods {
			method.Decl.Doc, method.Decl.Body = nil, nil
			if method.Doc != "" {
				outline += "\n\n" + comment(method.Doc, " ") + source(method.Decl)
			}
		}
		fmt.Fprintf(want, "\n%s//\n%s%s\n", comment(declared.Doc, " "), comment(outline, "\t"), alias[0])
	}
	if formatted := must.Get(format.Source(want.Bytes())); *update {
		must.NoError(t, os.WriteFile("types.go", formatted, 0o644))
	} else if !bytes.Equal(old, formatted) {
		t.Error("types.go is stale: run `go test ./client -run Aliases -update`")
	}
}

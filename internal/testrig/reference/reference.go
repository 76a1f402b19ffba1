// Package reference writes the pages of docs/reference from the code. Each page is a template in pages/, whose tables
// come from the commands' help, from comments in the source and from the OpenAPI files. No program links it.
package reference

import (
	"embed"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"text/template"
	"unicode"
)

//go:embed pages
var pages embed.FS

var update = flag.Bool("update", false, "rewrite the pages in docs/reference")

// Check fails if a page is stale, or if something that it lists has no description. With -update it rewrites the page.
// The template gets data as its dot, and root is the repository's folder.
func Check(t *testing.T, root, page string, data any) {
	t.Helper()
	code := source{root}
	parsed, err := template.New(page+".tmpl").Funcs(template.FuncMap{
		"commands": commands, "operations": code.operations, "settings": code.settings,
		"constants": code.constants, "sentinels": code.sentinels, "sdkCodes": code.sdkCodes,
	}).ParseFS(pages, "pages/"+page+".tmpl")
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "<!-- Written by `make reference`, from the code and internal/testrig/reference/pages/%s.tmpl. Do not edit. -->\n", page)
	if err := parsed.Execute(&text, data); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(root, "docs", "reference", page)
	if *update {
		if err := os.WriteFile(path, []byte(text.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if old, _ := os.ReadFile(path); string(old) != text.String() {
		t.Errorf("docs/reference/%s is stale: run `make reference`", page)
	}
}

// table renders rows under a header. A row's first cell names something, and its last must describe that.
func table(header []string, rows [][]string) (string, error) {
	if len(rows) == 0 {
		return "", fmt.Errorf("the table of %s is empty", header[0])
	}
	lines := []string{"| " + strings.Join(header, " | ") + " |", strings.Repeat("| --- ", len(header)) + "|"}
	for _, row := range rows {
		if row[len(row)-1] == "" {
			return "", fmt.Errorf("%s has no description", row[0])
		}
		line := "|"
		for _, cell := range row {
			line += " " + strings.ReplaceAll(cell, "|", `\|`) + " |"
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n"), nil
}

// sentence puts text on one line, with a capital and a full stop.
func sentence(text string) string {
	letters := []rune(strings.TrimSuffix(strings.Join(strings.Fields(text), " "), "."))
	if len(letters) == 0 {
		return ""
	}
	letters[0] = unicode.ToUpper(letters[0])
	return string(letters) + "."
}

func quoted(names ...string) string {
	if strings.Join(names, "") == "" {
		return ""
	}
	return "`" + strings.Join(names, "`, `") + "`"
}

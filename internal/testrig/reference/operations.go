package reference

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type parameter struct {
	Name, In, Description string
	Required              bool
}

type operation struct {
	Summary    string
	Parameters []parameter
	Security   []map[string][]string
}

type pathItem struct {
	Get, Post, Put, Delete *operation
	Parameters             []parameter
}

// operations tabulates the operations of an OpenAPI file, and then the parameters that it describes.
func (s source) operations(file string) (string, error) {
	text, err := os.ReadFile(filepath.Join(s.root, file))
	if err != nil {
		return "", err
	}
	var document struct{ Paths map[string]pathItem }
	if err := json.Unmarshal(text, &document); err != nil {
		return "", err
	}
	var rows [][]string
	used := map[[2]string][]string{} // the paths that have each parameter, by its name and description
	for _, path := range slices.Sorted(maps.Keys(document.Paths)) {
		item := document.Paths[path]
		for i, one := range []*operation{item.Get, item.Post, item.Put, item.Delete} {
			if one == nil {
				continue
			}
			var names []string
			for _, p := range slices.Concat(one.Parameters, item.Parameters) {
				if p.In != "path" && p.Required {
					names = append(names, "**"+quoted(p.Name)+"**")
				} else if p.In != "path" {
					names = append(names, quoted(p.Name))
				}
				if p.Description != "" {
					key := [2]string{p.Name, p.Description}
					used[key] = append(used[key], path)
				}
			}
			method := []string{"GET", "POST", "PUT", "DELETE"}[i]
			rows = append(rows, []string{quoted(method + " " + path), strings.Join(names, ", "), sentence(one.Summary) + one.scopes()})
		}
	}
	var described [][]string
	for key, paths := range used {
		where := "several"
		if paths = slices.Compact(paths); len(paths) <= 3 {
			where = quoted(paths...)
		}
		described = append(described, []string{quoted(key[0]), where, key[1]})
	}
	slices.SortFunc(described, slices.Compare)
	list, err := table([]string{"Operation", "Parameters", "What it gives or does"}, rows)
	glossary, failure := table([]string{"Parameter", "In", "Meaning"}, described)
	return list + "\n\n" + glossary, cmp.Or(err, failure)
}

func (o operation) scopes() string {
	var names []string
	for _, scheme := range o.Security {
		names = append(names, quoted(scheme["apiKey"]...))
	}
	if len(names) == 0 {
		return ""
	}
	return " Scope: " + strings.Join(names, " or ") + "."
}

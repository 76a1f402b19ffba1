package main

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing/fstest"
)

var (
	isShipped = regexp.MustCompile(`^(LICENSE|(README|ARCHITECTURE|CHANGELOG|SECURITY)\.md|docs/.*|ops/(compose|grafana|prometheus|systemd)/.*)$`)
	// localLink has a link's text, and its target without the anchor.
	localLink = regexp.MustCompile(`\[([^\[\]]*)\]\(([^():#\s]+)(?:#[^()\s]*)?\)`)
)

// manuals returns the files that go beside the program. A link to any other file becomes its path in the repository.
func manuals(source files) files {
	shipped := files{}
	for name, file := range source {
		if isShipped.MatchString(name) {
			shipped[name] = file
		}
	}
	for name, file := range shipped {
		if path.Ext(name) != ".md" {
			continue
		}
		text := localLink.ReplaceAllStringFunc(string(file.Data), func(link string) string {
			parts := localLink.FindStringSubmatch(link)
			target := path.Join(path.Dir(name), parts[2])
			_, missing := fs.Stat(shipped, target)
			_, unknown := fs.Stat(source, target)
			switch label := parts[1]; {
			case missing == nil || unknown != nil: // The second is no link, but code such as f[T](x).
				return link
			case strings.Trim(label, "`") == target:
				return label
			default:
				return label + " (`" + target + "` in the repository)"
			}
		})
		shipped[name] = &fstest.MapFile{Data: []byte(text)}
	}
	return shipped
}

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

// A runbook is read in an emergency, so each command that it shows must exist and have the flags that it is given.
func TestTheRunbooksCommandsExist(t *testing.T) {
	shown := regexp.MustCompile("(?m)(?:^ *(?:\\$ )?|`)trestle ([a-z][^`#\n]*)")
	count := 0
	for _, page := range must.Get(filepath.Glob("../../docs/runbooks/*.md")) {
		for _, match := range shown.FindAllStringSubmatch(string(must.Get(os.ReadFile(page))), -1) {
			count++
			command, rest, err := rootCommand().Find(strings.Fields(match[1]))
			takesWords := !command.HasSubCommands() || command.Name() == "init"
			if err != nil || !takesWords && len(rest) > 0 && rest[0][0] != '-' {
				t.Errorf("%s: there is no command %q", page, match[1])
				continue
			}
			for _, word := range rest {
				name, _, _ := strings.Cut(word, "=")
				if name, isFlag := strings.CutPrefix(name, "--"); isFlag && command.Flag(name) == nil {
					t.Errorf("%s: %s has no flag --%s", page, command.CommandPath(), name)
				}
			}
		}
	}
	if count < 50 {
		t.Errorf("only %d commands were found", count)
	}
}

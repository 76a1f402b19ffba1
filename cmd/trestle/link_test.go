package main

import (
	"os/exec"
	"strings"
	"testing"
)

// The lab holds faults and adversaries. None of it may reach the program that operators trust with keys.
func TestLinksNothingFromTheLab(t *testing.T) {
	const module = "trestle.example/trestle/"
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatalf("list dependencies: %v", err)
	}
	if !strings.Contains(string(out), module+"cmd/trestle\n") {
		t.Fatalf("the module is no longer %s, so this test checks nothing", module)
	}
	for _, pkg := range strings.Fields(string(out)) {
		if strings.HasPrefix(pkg+"/", module+"lab/") {
			t.Errorf("trestle links %s", pkg)
		}
	}
}

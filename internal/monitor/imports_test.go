package monitor_test

import (
	"os/exec"
	"strings"
	"testing"
)

// A mistake in code that the monitor shared with the signers would be made, and then approved.
func TestSharesNoLogicWithTheSigners(t *testing.T) {
	const module = "trestle.example/trestle/"
	allowed := " protocol contracts/bindings internal/chain internal/keys internal/service internal/monitor internal/monitor/judge "
	out := string(must(exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()))
	if !strings.Contains(out, module+"internal/monitor\n") {
		t.Fatalf("the module is no longer %s, so this test checks nothing", module)
	}
	for _, path := range strings.Fields(out) {
		if name, ours := strings.CutPrefix(path, module); ours && !strings.Contains(allowed, " "+name+" ") {
			t.Errorf("the monitor links %s", name)
		}
	}
}

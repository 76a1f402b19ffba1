package client_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Importing expvar or net/http/pprof is enough to publish a program's command line on http.DefaultServeMux.
func TestLinksNoServerAndNoMetrics(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...", "../transfer/...", "../protocol/...", "../contracts/bindings").Output()
	if err != nil || !strings.Contains(string(out), "/trestle/client/relay\n") {
		t.Fatalf("list dependencies: %v\n%s", err, out)
	}
	forbidden := regexp.MustCompile(`(?m)^(expvar|net/http/pprof|golang.org/x/net/trace|.*prometheus.*|.*/internal/daemon)$`)
	if linked := forbidden.FindAllString(string(out), -1); len(linked) > 0 {
		t.Errorf("the client links %v", linked)
	}
}

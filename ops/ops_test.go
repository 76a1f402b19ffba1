// Package ops has the files that operators install beside the program, and their tests. That the metrics which they
// name exist is checked on running services, in lab/e2e/anvil.
package ops

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must.NoError(t, err)
	return string(text)
}

func write(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
	return string(output)
}

func promtool(t *testing.T, args ...string) {
	t.Helper()
	run(t, tooltest.Installed(t, "promtool"), args...)
}

func TestEveryAlertFiresWhenItShouldAndHasARunbook(t *testing.T) {
	read(t, "prometheus/prometheus.yml") // so that go test does not reuse a result from before it changed
	promtool(t, "check", "config", "prometheus/prometheus.yml")
	promtool(t, "test", "rules", "prometheus/alerts_test.yml")

	rules, cases, runbook := read(t, "prometheus/alerts.yml"), read(t, "prometheus/alerts_test.yml"), read(t, "../docs/runbooks/alerts.md")
	alerts := regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	for _, match := range alerts {
		name := match[1]
		if !strings.Contains(cases, `{alertname="`+name+`"`) {
			t.Errorf("no case makes %s fire", name)
		}
		if !strings.Contains(runbook, "\n### "+name+"\n") || !strings.Contains(rules, "alerts.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s does not lead to a runbook", name)
		}
	}
	if headings := strings.Count(runbook, "\n### "); headings != len(alerts) {
		t.Errorf("there are %d alerts, and runbooks for %d", len(alerts), headings)
	}
}

func TestTheDashboardsQueriesAreValid(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must.NoError(t, json.Unmarshal([]byte(read(t, "grafana/dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - { record: query_%d_%d, expr: %q }\n", i, j, target.Expr)
		}
	}
	if !strings.Contains(rules, "trestle_") {
		t.Fatal("the dashboard has no queries")
	}
	promtool(t, "check", "rules", write(t, "rules.yml", rules))
}

// systemd-analyze only warns of a misspelt setting, so it must say nothing at all.
func TestSystemdAcceptsTheUnit(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("this machine has no systemd-analyze")
	}
	unit := strings.ReplaceAll(read(t, "systemd/trestle@.service"), "/usr/local/bin/trestle", "/bin/true")
	if complaints := run(t, "systemd-analyze", "verify", write(t, "trestle@signer.service", unit)); strings.Contains(complaints, "trestle") {
		t.Error(complaints)
	}
}

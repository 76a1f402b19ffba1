package lab

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network/networktest"
)

// TestDemoRunsTwice interrupts one demo in mid-tour, as a terminal would, and follows the next to its end.
func TestDemoRunsTwice(t *testing.T) {
	t.Parallel()
	dir, quick := t.TempDir(), filepath.Join(t.TempDir(), "quick.toml")
	text, err := networktest.Quick().Marshal()
	must.NoError(t, err)
	must.NoError(t, os.WriteFile(quick, text, 0o600))
	networktest.ShowLogsOnFailure(t, dir)

	var curl string
	watch := func(phrases []string, meanwhile func()) {
		t.Helper()
		demo := lab(t, "demo", "--dir", dir, "--light", "--scenario", quick, "--ashgrove-block-time", "1s")
		demo.Stderr, demo.SysProcAttr = t.Output(), &syscall.SysProcAttr{Setpgid: true}
		out, err := demo.StdoutPipe()
		must.NoError(t, err)
		must.NoError(t, demo.Start())
		for lines := bufio.NewScanner(out); lines.Scan(); {
			t.Log(lines.Text())
			if strings.HasPrefix(lines.Text(), "  curl ") {
				curl = lines.Text()
			}
			if len(phrases) == 0 || !strings.Contains(lines.Text(), phrases[0]) {
				continue
			}
			if phrases = phrases[1:]; len(phrases) == 0 {
				meanwhile()
				must.NoError(t, syscall.Kill(-demo.Process.Pid, syscall.SIGINT))
			}
		}
		if err := demo.Wait(); err != nil || len(phrases) > 0 {
			t.Fatalf("the demo ended with %v, and never said %q", err, phrases)
		}
	}

	watch([]string{"sent in transaction"}, func() {})
	watch([]string{"The web app is at http://127.0.0.1:", "A filler paid 99.95", "250 was minted", "arrived: ", "99.5 was paid", "refunded: Brindle refused", "229.95 backed tokens", "20.5 backed tokens", "Ctrl-C here"}, func() {
		status := exec.CommandContext(t.Context(), networktest.Programs(t).Trestle, "status", "deposits/0/3")
		status.Env = append(os.Environ(), "TRESTLE_CLIENT="+filepath.Join(dir, "client.toml"))
		if output, err := status.CombinedOutput(); err != nil || !strings.HasPrefix(string(output), "refunded") {
			t.Errorf("after the tour, a suggested command gave %v:\n%s", err, output)
		}
		networktest.Eventually(t, func() error {
			if output, err := exec.CommandContext(t.Context(), "sh", "-c", curl).Output(); !strings.Contains(string(output), `"succeeded"`) {
				return errors.Join(fmt.Errorf("%s gives %s", curl, output), err)
			}
			return nil
		})
	})
}

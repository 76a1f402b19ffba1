package lab

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
		followTheManuals(t, dir)
	})
}

// followTheManuals runs each page's first example against the demo, as it is written. Each is safe to repeat.
func followTheManuals(t *testing.T, demo string) {
	t.Helper()
	folder := t.TempDir()
	must.NoError(t, os.Mkdir(filepath.Join(folder, ".run"), 0o700))
	must.NoError(t, os.Symlink(demo, filepath.Join(folder, ".run", "demo")))
	for _, example := range []struct{ page, want string }{
		{"client.md", "deposits/0/"},
		{"paying-once.md", "has already paid 10"},
		{"payrolls.md", "january.results.csv"},
		{"gateway.md", `"succeeded"`},
		{"accounts.md", `"account":"acme"`},
		{"api.md", `"final":true`},
		{"statements.md", "The bridge's lines equal the token's Transfer events."},
	} {
		manual := must.Get(os.ReadFile(filepath.Join(networktest.Root(t), "docs", example.page)))
		script := string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(manual)[1])
		networktest.Eventually(t, func() error {
			shell := networktest.Command(t, networktest.Patience, "bash", "-c", script)
			shell.Dir, shell.Env = folder, append(shell.Env, "XDG_CACHE_HOME="+filepath.Join(folder, "cache"))
			if output, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(output), example.want) {
				return errors.Join(fmt.Errorf("the example in docs/%s gives:\n%s", example.page, output), err)
			}
			return nil
		})
	}
}

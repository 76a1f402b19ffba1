//go:build deploy

package main

import (
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/lab/network/networktest"
)

const program = "trestle-1.2.3-linux-" + runtime.GOARCH

var (
	roles = []string{"signer", "coordinator", "monitor", "api", "gateway", "filler"}
	// dist has a release of the last commit, and its archive unpacked.
	dist string
)

func TestMain(m *testing.M) {
	dist = must.Get(os.MkdirTemp("", "trestle-release-"))
	defer os.RemoveAll(dist)
	command := exec.Command("bash", "-ec", `scripts/release "$0" linux/$1; scripts/package "$0"; tar -C "$0" --strip-components 1 --one-top-level=archive -xzf "$0/$2.tar.gz"`, dist, runtime.GOARCH, program)
	command.Dir, command.Env = tooltest.InRepository(), append(os.Environ(), "VERSION=1.2.3")
	if output, err := command.CombinedOutput(); err != nil {
		log.Panicf("make a release: %v\n%s", err, output)
	}
	m.Run()
}

func tool(t *testing.T, name string) string { return tooltest.Installed(t, "deploy/bin/"+name) }

func begin(t *testing.T, folder, program string, args ...string) *networktest.Running {
	t.Helper()
	command := networktest.Command(t, 10*time.Minute, program, args...)
	command.Dir = folder
	return networktest.Begin(t, command)
}

func trestle(t *testing.T, folder string, args ...string) {
	t.Helper()
	begin(t, folder, filepath.Join(dist, program), args...).Expect(0)
}

func write(t *testing.T, folder, name, text string) {
	t.Helper()
	must.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644)) //nolint:gosec // The image's user reads it.
}

func read(path ...string) string { return string(must.Get(os.ReadFile(filepath.Join(path...)))) }

func TestTheArchiveHasNoDeadLink(t *testing.T) {
	code, link, links := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`"), regexp.MustCompile(`\]\(([^)#]+)`), 0
	must.NoError(t, filepath.WalkDir(filepath.Join(dist, "archive"), func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(read(path), ""), -1) {
			links++
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil && !strings.Contains(match[1], "://") {
				t.Errorf("%s links to %s", path, match[1])
			}
		}
		return nil
	}))
	if links < 100 || !strings.Contains(read(dist, "archive/README.md"), "(`journal/README.md` in the repository)") {
		t.Errorf("the manuals have %d links, or do not say where the journal is", links)
	}
}

func TestComposeAcceptsAnOperatorAndAGateway(t *testing.T) {
	home := t.TempDir()
	for _, role := range roles {
		folder := filepath.Join(home, role)
		must.NoError(t, os.Mkdir(folder, 0o700))
		trestle(t, folder, "init", role, "--ashgrove", "ethereum", "--brindle", "op")
		trestle(t, folder, "init", "compose", role)
		begin(t, folder, tool(t, "docker-compose"), "-f", role+".compose.yaml", "config").Expect(0, "read_only: true")
	}
	write(t, home, "env", "TRESTLE_HOME="+home+"\nTRESTLE_GROUP=1000\nTHIS_HOST=10.0.0.2\nHOST1=10.0.0.1\nHOST2=10.0.0.2\nHOST3=10.0.0.3")
	compose := func(file string, args ...string) *networktest.Running {
		return begin(t, home, tool(t, "docker-compose"), append([]string{"-f", filepath.Join(dist, "archive/ops/compose", file)}, args...)...)
	}
	compose("operator.yaml", "--env-file", "env", "config").Expect(0, "signer.toml", "monitor.toml", "coordinator.toml", filepath.Join(dist, "archive/ops/prometheus"))
	compose("gateway.yaml", "--env-file", "env", "config").Expect(0, "gateway.toml", "--name=10.0.0.2", ",10.0.0.3=http://10.0.0.3:2380", home+"/gateway.patroni.yml")
	compose("gateway.yaml", "config").Expect(1, "required variable")
}

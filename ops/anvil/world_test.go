//go:build anvil

package anvil

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/service/tlstest"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/supervisor"
)

// world is two chains, and a folder for each party that stands for its machine.
type world struct {
	t                 *testing.T
	dir               string
	processes         *supervisor.Supervisor
	nextPort          int
	ashgrove, brindle *ledger
	parties           map[string]*party

	certFile, keyFile string
	https             *http.Client

	mu sync.Mutex
	// shown is all that others could see: arguments, output and replies. The logs are in files.
	shown strings.Builder
}

// party is a machine with one key and one configuration file.
type party struct {
	*world
	name, command string // command is empty for a person
	program       string
	keyTable      string
	account       common.Address
	public, ops   string
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, dir: t.TempDir(), parties: map[string]*party{}}
	first, guard, err := network.ClaimPorts()
	w.must(err)
	w.nextPort = first + 1
	w.processes, err = supervisor.New(func(crash supervisor.Crash) { t.Error(crash) })
	w.must(err)
	t.Cleanup(func() {
		w.processes.Close()
		guard.Close()
		for _, process := range w.processes.Processes() {
			if log := w.read(process.LogFile); t.Failed() {
				t.Logf("the log of %s ends with:\n%s", process.Name, log[max(0, len(log)-2_000):])
			}
		}
	})

	w.certFile, w.keyFile = tlstest.Issue(t, w.dir, 1_000*time.Hour)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(w.read(w.certFile)))
	w.https = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}, Timeout: time.Minute}
	w.ashgrove, w.brindle = w.startLedger("ashgrove", 31_337), w.startLedger("brindle", 31_338)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) eventually(check func() error) {
	w.t.Helper()
	networktest.Eventually(w.t, check)
}

func (w *world) newAddress() string {
	w.nextPort++
	return fmt.Sprint("127.0.0.1:", w.nextPort)
}

func (w *world) read(path string) string {
	w.t.Helper()
	text, err := os.ReadFile(path)
	w.must(err)
	return string(text)
}

func (w *world) show(text ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fmt.Fprintln(&w.shown, text)
}

func (w *world) start(name string, command ...string) *supervisor.Process {
	w.t.Helper()
	w.show(command...)
	process, err := w.processes.Start(supervisor.Spec{Name: name, Command: command, Dir: w.dir, LogFile: filepath.Join(w.dir, name+".log")})
	w.must(err)
	return process
}

// get fails unless the answer is 200.
func (w *world) get(address, path string) (string, error) {
	response, err := w.https.Get("https://" + address + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	w.show(string(body))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: %s: %s", address, path, response.Status, body)
	}
	return string(body), err
}

// released finds a binary that `make test-anvil` has built.
func released(t *testing.T, pattern string) string {
	found, _ := filepath.Glob(filepath.Join(networktest.Root(t), ".run", "release", pattern))
	if len(found) != 1 {
		t.Fatalf("found %v: run `make test-anvil`", found)
	}
	return found[0]
}

func (p *party) path(name string) string { return filepath.Join(p.dir, p.name, name) }

func (p *party) write(name, text string) {
	p.t.Helper()
	p.must(os.MkdirAll(p.path(""), 0o700))
	p.must(os.WriteFile(p.path(name), []byte(text), 0o600))
}

// try runs trestle on the party's machine, with the party's file.
func (p *party) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), networktest.Patience)
	defer cancel()
	command := exec.CommandContext(ctx, p.program, append(args, "--config", "config.toml")...)
	command.Dir = p.path("")
	output, err := command.CombinedOutput()
	p.show(command.String(), string(output))
	if err != nil {
		err = fmt.Errorf("%s: trestle %s: %w\n%s", p.name, strings.Join(args, " "), err, output)
	}
	return string(output), err
}

// expect fails unless trestle exits with that code, having said that. Nothing is ever run a second time for luck.
func (p *party) expect(code int, want string, args ...string) string {
	p.t.Helper()
	output, err := p.try(args...)
	got := 0
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		got, err = exit.ExitCode(), nil
	}
	if err != nil || got != code || !strings.Contains(output, want) {
		p.t.Fatalf("%s: trestle %v: exit code %d, %v; want %d, and %q in:\n%s", p.name, args, got, err, code, want, output)
	}
	return output
}

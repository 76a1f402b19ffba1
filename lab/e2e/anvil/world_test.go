//go:build anvil

package anvil

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys/kmstest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service/tlstest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/supervisor"
)

// world is two chains, and a folder for each party that stands for its machine.
type world struct {
	t                 *testing.T
	began             time.Time
	dir               string
	processes         *supervisor.Supervisor
	nextPort          int
	ashgrove, brindle *ledger
	parties           map[string]*party
	contracts         *thirdparty.Contracts      // set if the dollar is USDC and the admin is a Safe
	kms               map[string]*kmstest.Server // by the name of the party whose key it keeps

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

// newWorld starts both ledgers with startNode, which is startAnvil or one that geth returns.
func newWorld(t *testing.T, startNode func(*ledger)) *world {
	w := &world{t: t, began: time.Now(), dir: t.TempDir(), parties: map[string]*party{}}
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
	w.ashgrove, w.brindle = w.startLedger("ashgrove", 31_337, startNode), w.startLedger("brindle", 31_338, startNode)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	must.NoError(w.t, err)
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

func released(t *testing.T, pattern string) string { return built(t, ".run", "release", pattern) }

// built finds a binary that `make test-real` has built.
func built(t *testing.T, pattern ...string) string {
	found, _ := filepath.Glob(filepath.Join(networktest.Root(t), filepath.Join(pattern...)))
	if len(found) != 1 {
		t.Fatalf("found %v: run `make test-real`", found)
	}
	return found[0]
}

func (p *party) path(name string) string { return filepath.Join(p.dir, p.name, name) }

func (p *party) write(name, text string) {
	p.t.Helper()
	p.must(os.MkdirAll(p.path(""), 0o700))
	p.must(os.WriteFile(p.path(name), []byte(text), 0o600))
}

// begin starts trestle on the party's machine, with the party's file.
func (p *party) begin(args []string) *networktest.Running {
	command := networktest.Command(p.t, networktest.Patience, p.program, append(args, "--config", "config.toml")...)
	command.Dir, command.Env = p.path(""), append(command.Environ(), "XDG_CACHE_HOME="+p.path("cache"))
	if slices.Contains(args, "--api") { // Every other command must trust the certificate by its own file.
		command.Env = append(command.Env, "SSL_CERT_FILE="+p.certFile)
	}
	p.show(command.String())
	return networktest.Begin(p.t, command)
}

func (p *party) try(args ...string) (string, error) {
	run := p.begin(args)
	err := run.Finish()
	output := run.Out.String() + run.Err.String()
	p.show(output)
	return output, err
}

// expect fails unless trestle exits with that code, having said that. Nothing is ever run a second time for luck.
func (p *party) expect(code int, want string, args ...string) string {
	p.t.Helper()
	output := p.begin(args).Expect(code, want)
	p.show(output)
	return output
}

package gatewayload

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/lab/network"
)

var (
	bin      = flag.String("bin", "../../bin", "the folder that has trestle and trestle-lab")
	basePort = flag.Int("port", 22_000, "the first of 256 free ports")
	cores    = flag.Int("cores", 4, "the cores that each process may use")
)

// The ledgers have room for everything, so that only the gateway and its database are measured.
const scenarioText = `duration = "1m"
[ashgrove]
confirmations = [2, 3, 4]
gas_limit = 8_000_000_000
[brindle]
max_tx_kib = 512
[caps]
daily_mint = 40_000_000_000
daily_payout = 40_000_000_000
burst = 240_000_000
burst_refill = "12s"
[users]
count = 10
[gateway]
float = 500_000_000
database = %q
`

// setup says what a rig has.
type setup struct {
	replicas, keys, webhooks int
	roundTrip                time.Duration // to the database
	hasPatroni               bool
	stored                   int // the payments that its database begins with
}

// rig is a light network, with replicas and a database of its own.
type rig struct {
	setup
	b         *testing.B
	processes []network.ProcessInfo
	gateway   network.ProcessInfo // the lab's, whose files the replicas use
	// location is the database's own URL.
	location      string
	urls, secrets []string
	running       []*exec.Cmd
	hooked        atomic.Int64 // bytes
}

func newRig(b *testing.B, s setup) *rig {
	r, folder := &rig{setup: s, b: b}, must.Get(os.MkdirTemp("", "gatewayload"))
	b.Cleanup(func() { _ = os.RemoveAll(folder) })
	must.Do(os.Chmod(folder, 0o755)) //nolint:gosec // PostgreSQL runs as another user.
	kind := map[bool]string{true: "patroni", false: "sqlite"}[s.hasPatroni]
	must.Do(os.WriteFile(folder+"/s.toml", fmt.Appendf(nil, scenarioText, kind), 0o600))
	r.start("trestle-lab", "up", "--dir", folder+"/net", "--scenario", folder+"/s.toml", "--light", "--base-port", fmt.Sprint(*basePort))
	var manifest struct{ Processes []network.ProcessInfo }
	r.await(func() bool {
		text, _ := os.ReadFile(folder + "/net/network.json")
		return json.Unmarshal(text, &manifest) == nil
	})
	r.processes = manifest.Processes
	r.gateway = r.process("gateway-1")
	must.Do(syscall.Kill(r.gateway.PID, syscall.SIGKILL)) // It has sent nothing.
	if s.hasPatroni {
		r.location = regexp.MustCompile(`(?m)^database = .(.*).$`).FindStringSubmatch(r.labConfig())[1]
	} else {
		r.location = databasetest.NewServer(b, databasetest.GatewaySettings...).URL("postgres")
	}
	if s.stored > 0 {
		fill := exec.CommandContext(b.Context(), "go", "test", "-C", "../..", "./internal/services/gateway/store", "-run=NONE", "-bench=Fill", "-benchtime=1x", "-timeout=1h",
			fmt.Sprint("-stored=", s.stored), "-database="+r.location)
		fill.Stdout, fill.Stderr = os.Stdout, os.Stderr
		must.Do(fill.Run())
	}
	r.startReplicas()
	return r
}

func (r *rig) process(name string) network.ProcessInfo {
	return r.processes[slices.IndexFunc(r.processes, func(p network.ProcessInfo) bool { return p.Name == name })]
}

func (r *rig) labConfig() string {
	return string(must.Get(os.ReadFile(r.gateway.Dir + "/config.toml")))
}

func (r *rig) start(program string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(must.Get(filepath.Abs(*bin)), program), args...) //nolint:noctx // It is stopped by a signal that it can handle.
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores))
	if testing.Verbose() {
		command.Stderr = os.Stderr
	}
	must.Do(command.Start())
	r.b.Cleanup(func() { stop(command) })
	return command
}

func stop(command *exec.Cmd) {
	_ = command.Process.Signal(syscall.SIGTERM) // It may have ended.
	_ = command.Wait()
}

func (r *rig) await(isMet func() bool) {
	for deadline := time.Now().Add(3 * time.Minute); !isMet(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.b.Fatal("a process has not become ready; -v shows its log")
		}
	}
}

func (r *rig) startReplicas() {
	var tables strings.Builder
	for i := range max(r.keys, 1) {
		r.secrets = append(r.secrets, fmt.Sprint("secret-", i))
		fmt.Fprintf(&tables, "[[api_key]]\nname = 'key-%d'\nsha256 = '%s'\nscopes = ['pay']\ndaily_amount = '1000000000'\n", i, intake.HashSecret(r.secrets[i]))
	}
	if r.stored > 0 {
		fmt.Fprintf(&tables, "[[api_key]]\nname = 'support'\nsha256 = '%s'\nscopes = ['read', 'owner']\n", intake.HashSecret(ownersSecret))
	}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, posted *http.Request) {
		size, _ := io.Copy(io.Discard, posted.Body)
		r.hooked.Add(size)
	}))
	r.b.Cleanup(receiver.Close)
	must.Do(os.WriteFile(r.gateway.Dir+"/secret", []byte(strings.Repeat("A", 44)), 0o600))
	for i := range r.webhooks {
		fmt.Fprintf(&tables, "[[webhook]]\nname = 'hook-%d'\nurl = '%s'\nsecret_file = 'secret'\n", i, receiver.URL)
	}
	location := r.location
	if r.roundTrip > 0 {
		location = r.distant()
	}
	for i := range r.replicas {
		public, ops := fmt.Sprint("127.0.0.1:", *basePort+240+2*i), fmt.Sprint("127.0.0.1:", *basePort+241+2*i)
		text := strings.NewReplacer(strings.TrimPrefix(r.gateway.URL, "http://"), public, strings.TrimPrefix(r.gateway.Control, "http://"), ops).Replace(r.labConfig())
		database := fmt.Sprintf("database = '%s'\none_disk = %v", location, !r.hasPatroni)
		for name, line := range map[string]string{"data_dir|database": database, "float": "float = '0'", "send_rate": "send_rate = 100_000"} {
			text = regexp.MustCompile(`(?m)^(`+name+`) = .*$`).ReplaceAllLiteralString(text, line)
		}
		path := fmt.Sprintf("%s/replica-%d.toml", r.gateway.Dir, i)
		must.Do(os.WriteFile(path, []byte(text+"\n"+tables.String()), 0o600))
		r.urls, r.running = append(r.urls, "http://"+public), append(r.running, r.start("trestle", "gateway", "--config", path))
		r.await(func() bool {
			answer, err := http.Get("http://" + ops + "/readyz") //nolint:noctx // It is local.
			return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
		})
	}
}

// distant returns a URL that reaches the database through a delay.
func (r *rig) distant() string {
	config, listener := must.Get(pgx.ParseConfig(r.location)), must.Get(new(net.ListenConfig).Listen(r.b.Context(), "tcp", "127.0.0.1:0"))
	r.b.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := new(net.Dialer).Dial("unix", fmt.Sprintf("%s/.s.PGSQL.%d", config.Host, config.Port)); err == nil {
				go delay(near, far, r.roundTrip/2)
				go delay(far, near, r.roundTrip/2)
			}
		}
	}()
	return fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", config.User, listener.Addr(), config.Database)
}

func delay(to, from net.Conn, by time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	onTheWay := make(chan packet, 4_096)
	defer close(onTheWay)
	go func() {
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
		_ = to.Close()
	}()
	buffer := make([]byte, 256<<10)
	for size, err := from.Read(buffer); err == nil; size, err = from.Read(buffer) {
		onTheWay <- packet{time.Now().Add(by), slices.Clone(buffer[:size])}
	}
}

func (r *rig) connect() *pgx.Conn {
	conn := must.Get(pgx.Connect(r.b.Context(), r.location))
	r.b.Cleanup(func() { _ = conn.Close(r.b.Context()) })
	return conn
}

// family returns a process and all of its descendants.
func family(pid int) []int {
	all := []int{pid}
	for _, path := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		text, _ := os.ReadFile(path) // The thread may have ended.
		for child := range strings.FieldsSeq(string(text)) {
			all = append(all, family(must.Get(strconv.Atoi(child)))...)
		}
	}
	return all
}

// statOf returns the fields that follow a process's name.
func statOf(pid int) []string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // The process may have ended.
	_, rest, _ := strings.Cut(string(text), ") ")
	return strings.Fields(rest)
}

// cpuOf returns the seconds that some processes and their descendants have used.
func cpuOf(pids ...int) (seconds float64) {
	for _, pid := range pids {
		for _, member := range family(pid) {
			if stat := statOf(member); len(stat) > 14 {
				for _, ticks := range stat[11:15] {
					seconds += float64(must.Get(strconv.Atoi(ticks))) / 100
				}
			}
		}
	}
	return seconds
}

package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/service"
)

// Patroni makes a server one machine of several, each with its own PostgreSQL, Patroni and etcd. Nothing but Patroni promotes one.
type Patroni struct {
	Name string `toml:"name"`
	// This machine listens on these.
	API        string `toml:"api"`
	EtcdClient string `toml:"etcd_client"`
	EtcdPeer   string `toml:"etcd_peer"`

	Machines []Machine `toml:"machine"` // with this one
}

// Machine has the addresses at which one machine is reached.
type Machine struct {
	Name       string `toml:"name"`
	PostgreSQL string `toml:"postgresql"`
	API        string `toml:"api"`
	EtcdClient string `toml:"etcd_client"`
	EtcdPeer   string `toml:"etcd_peer"`
}

func (p *Patroni) self() Machine {
	return p.Machines[slices.IndexFunc(p.Machines, func(m Machine) bool { return m.Name == p.Name })]
}

// FindPatroni fails unless Patroni and etcd are installed.
func FindPatroni() error {
	for _, program := range []string{"patroni", "etcd"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf(`database = "patroni" needs Patroni and etcd (on Debian, "apt-get install patroni python3-etcd etcd-server"): %w`, err)
		}
	}
	return nil
}

const patroniFile = "patroni.yml"

// patroniSettings has the timings and the modes of the file that `trestle init gateway` writes.
func (config Config) patroniSettings(programs, dir string) map[string]any {
	type object = map[string]any
	p, parameters := config.Patroni, object{"unix_socket_directories": ""}
	for _, setting := range config.settings() {
		name, value, _ := strings.Cut(strings.TrimPrefix(setting, "--"), "=")
		parameters[name] = value
	}
	var etcds []string
	for _, m := range p.Machines {
		etcds = append(etcds, m.EtcdClient)
	}
	return object{
		"scope": "trestle-gateway", "name": p.Name,
		"restapi": object{"listen": p.API, "connect_address": p.self().API, "authentication": object{"username": owner, "password": config.Password}},
		// SECURITY: through etcd's version 3, Patroni before 3.0.3 lets an old primary take the lead back, which loses commits.
		// With use_proxies it dials these addresses, and does not find its way round the links.
		"etcd":     object{"hosts": etcds, "use_proxies": true},
		"watchdog": object{"mode": "off"}, // which would restart the real machine
		"bootstrap": object{
			"initdb": []any{"data-checksums", "no-locale", object{"encoding": "UTF8"}},
			"dcs": object{
				"ttl": 20, "loop_wait": 2, "retry_timeout": 5, "synchronous_mode": true, "synchronous_mode_strict": true,
				"postgresql": object{"use_pg_rewind": true, "parameters": parameters},
			},
		},
		"postgresql": object{
			"listen": config.Listen, "connect_address": p.self().PostgreSQL, "bin_dir": programs,
			"data_dir": filepath.Join(dir, clusterDir), "pgpass": filepath.Join(dir, passwordFile),
			"basebackup": object{"checkpoint": "fast"},
			"authentication": object{
				"superuser":   object{"username": owner, "password": config.Password},
				"replication": object{"username": "replicator", "password": config.Password},
			},
			"pg_hba": []string{"host all all all scram-sha-256", "host replication replicator all scram-sha-256"},
		},
	}
}

// runPatroni serves until ctx ends.
func (c cluster) runPatroni(ctx context.Context, config Config) error {
	if err := errors.Join(FindPatroni(), adoptServers()); err != nil {
		return err
	}
	dir, stopKeeper, err := c.startKeeper()
	if err != nil {
		return err
	}
	defer stopKeeper()
	text, err := json.MarshalIndent(config.patroniSettings(c.programs, dir), "", "  ") // JSON is YAML.
	if err != nil {
		return err
	}
	if err := errors.Join(fsutil.Replace(filepath.Join(c.folder.Name(), patroniFile), text, 0o600), c.handOver()); err != nil {
		return err
	}
	// etcd outlasts Patroni, which gives up the lead through it.
	etcdCtx, stopEtcd := context.WithCancel(context.WithoutCancel(ctx))
	var running errgroup.Group
	running.Go(func() error { return c.runEtcd(etcdCtx, config.Patroni, dir) })
	for ok := true; ok; ok = service.Sleep(ctx, time.Second) { // as a service manager would; Patroni exits if etcd is still forming
		patroni := c.program(ctx, "patroni", filepath.Join(dir, patroniFile))
		patroni.Env = append(os.Environ(), "HOME="+dir)
		patroni.Cancel = func() error { return patroni.Process.Signal(syscall.SIGTERM) }
		if err := patroni.Run(); ctx.Err() == nil {
			slog.Warn("Patroni stopped; starting it again", "error", err)
		}
	}
	stopEtcd()
	return running.Wait()
}

// keeperScript waits for its standard input to close, and then ends the server that a file names.
const keeperScript = `read -r _; [ ! -e "$0" ] || kill -QUIT "$(head -n 1 "$0")"`

// startKeeper starts a process with two jobs. It ends the server if this process is killed, since Patroni starts that in
// a session of its own. And it holds the folder open, which gives the programs a path to it that passes through none of root's.
func (c cluster) startKeeper() (dir string, stop func(), _ error) {
	keeper := c.program(context.Background(), "/bin/sh", "-c", keeperScript, c.path(filepath.Join(clusterDir, lockFile)))
	keeper.SysProcAttr.Setsid = true
	lifeline, err := keeper.StdinPipe()
	if err == nil {
		err = keeper.Start()
	}
	if err != nil {
		return "", nil, err
	}
	stop = func() { _, _ = lifeline.Close(), keeper.Wait() }
	if c.isRoot {
		return fmt.Sprintf("/proc/%d/fd/3", keeper.Process.Pid), stop, nil
	}
	dir, err = filepath.Abs(c.folder.Name())
	return dir, stop, err
}

// Role is what a machine's Patroni is asked to be. It is a path of Patroni's API.
type Role string

// The roles.
const (
	Primary Role = "/primary"
	Standby Role = "/sync" // the synchronous one
	replica Role = "/replica"
)

// Has tells whether the machine whose Patroni answers at an address has the role now.
func Has(ctx context.Context, api string, role Role) bool {
	return ask(ctx, http.MethodGet, "http://"+api+string(role), nil, nil) == nil
}

// checkMachine returns nil once the machine is a replica, or a primary that can commit.
func (config Config) checkMachine(ctx context.Context) error {
	if Has(ctx, config.Patroni.API, replica) {
		return nil
	}
	if !Has(ctx, config.Patroni.API, Primary) {
		return errors.New("Patroni runs PostgreSQL neither as the primary nor as a replica")
	}
	var cluster struct{ Members []struct{ Role string } }
	if err := ask(ctx, http.MethodGet, "http://"+config.Patroni.API+"/cluster", nil, &cluster); err != nil {
		return err
	}
	if !slices.ContainsFunc(cluster.Members, func(m struct{ Role string }) bool { return m.Role == "sync_standby" }) {
		return errors.New("the primary has no synchronous standby")
	}
	return config.probe(ctx)
}

const askTimeout = 2 * time.Second

// ask makes a request in JSON, and fails unless the answer is a 200.
func ask(ctx context.Context, method, url string, body, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var sent io.Reader
	if body != nil {
		text, err := json.Marshal(body)
		if err != nil {
			return err
		}
		sent = strings.NewReader(string(text))
	}
	request, err := http.NewRequestWithContext(ctx, method, url, sent)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err == nil && response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s: %s", url, response.Status, text)
	case err == nil && reply != nil:
		return json.Unmarshal(text, reply)
	}
	return err
}

package network

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// What a network's folder holds. Paths in its configs are relative, so the folder can be moved or copied.
const (
	planFile     = "plan.json"
	manifestFile = "network.json"
	keysDir      = "keys"
	genesisDir   = "genesis"
	scratchDir   = "scratch"
	processesDir = "processes" // a folder for each member, which holds the next three
	configFile   = "config.toml"
	logFile      = "log"
	dataDir      = "data"
)

const loopback = "127.0.0.1"

// Options describe a network to create.
type Options struct {
	// Scenario gives the block times, the depths, the caps and the users. Its faults are not played.
	Scenario *scenario.Scenario `json:"-"`
	Shape    Shape              `json:"shape"`
	// Wallets is how many funded accounts to make for people to use.
	Wallets int `json:"wallets,omitempty"`
	// TimelockSeconds replaces the lab's timelock of five seconds.
	TimelockSeconds uint32 `json:"timelock_s,omitempty"`
	// Release starts with the contracts of an earlier release, for a test of the move from them.
	Release bridge.Release `json:"release,omitempty"`
	// Labels are the names and explorers that customers see, by side.
	Labels [2]protocol.Labels `json:"labels,omitzero"`
	// Hosts are the machines to spread over. Without any, all runs on loopback.
	Hosts []string `json:"hosts,omitempty"`
	// BasePort is the first of PortsPerNetwork ports, or of a multiple of that if the network needs more. Zero picks a free range, on loopback only.
	BasePort int `json:"base_port,omitempty"`
	// Linked puts a link of the supervisor on every edge, which Cut and Slow need. It is for loopback only:
	// real machines have a real network to cut.
	Linked bool `json:"linked,omitempty"`
}

// Plan is a network's folder: all that was decided when it was created. Everything else in the folder either
// follows from the plan or belongs to one process.
type Plan struct {
	Dir string `json:"-"`
	Options
	ScenarioTOML string `json:"scenario"`
	FirstPort    int    `json:"first_port"` // BasePort, or the range that was picked
	ControlToken string `json:"control_token"`
	APIKey       string `json:"api_key,omitempty"` // the gateway's, with every scope
	// Accounts has the address of each key in the folder, by name.
	Accounts map[string]common.Address `json:"accounts"`

	members []Member // only in a view that is used while the layout cannot change
}

// ErrNoNetwork means that a folder holds no network.
var ErrNoNetwork = errors.New("holds no network")

// Create makes the keys and the plan of a new network in dir.
func Create(dir string, options Options) (*Plan, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	text, err := options.Scenario.Marshal()
	if err != nil {
		return nil, err
	}
	p := &Plan{Dir: dir, Options: options, ScenarioTOML: string(text), FirstPort: options.BasePort, ControlToken: rand.Text()}
	for _, name := range []string{planFile, keysDir, genesisDir, scratchDir, processesDir} {
		if _, err := os.Lstat(p.path(name)); err == nil {
			return nil, fmt.Errorf("%s exists already, and a new network would overwrite it: choose another folder", p.path(name))
		}
	}
	if err := p.generateKeys(); err != nil {
		return nil, err
	}
	if p.FirstPort != 0 {
		if err := p.writeConfigs(); err != nil {
			return nil, err
		}
	}
	return p, p.save()
}

func (o Options) validate() error {
	switch {
	case o.Shape.Validators%2 != 1 || o.Shape.Validators > Full.Validators || o.Shape.Signers > maxSigners:
		return fmt.Errorf("a network has 1 or 3 validators a ledger and up to %d signers, not %+v", maxSigners, o.Shape)
	case o.Linked && o.Shape.Signers > Full.Signers:
		return fmt.Errorf("faults can be played on at most %d signers", Full.Signers)
	case len(o.Hosts) > 0 && (o.Linked || o.BasePort == 0):
		return errors.New("a network over several hosts needs a base port, and has no links")
	case len(o.Hosts) > 0 && len(o.Hosts) <= sites(companyMembers(o.Scenario)):
		return fmt.Errorf("each gateway, and their database, gets a host of its own, so this scenario needs at least %d hosts", sites(companyMembers(o.Scenario))+1)
	case len(o.Hosts) > 0 && o.Scenario.HasWebhook():
		return errors.New("expect.webhook_p99 and gateway.accounts need a network on one machine, where the load receives the webhook")
	case slices.Contains(o.Hosts, ""):
		return errors.New("a host's name is empty")
	}
	if ports := (&Plan{Options: o}).portRanges() * PortsPerNetwork; o.BasePort < 0 || o.BasePort+ports > 1<<16 {
		return fmt.Errorf("base port %d leaves no room for %d ports", o.BasePort, ports)
	}
	for _, route := range o.Scenario.Routes() {
		for _, chain := range route.Sides() {
			if err := checkBlockTime(route, chain); err != nil {
				return err
			}
		}
	}
	return nil
}

// Load reads the plan of the network in dir. The error is ErrNoNetwork if there is none.
func Load(dir string) (*Plan, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	p := &Plan{Dir: dir}
	data, err := os.ReadFile(p.path(planFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w: it has no %s", dir, ErrNoNetwork, planFile)
	}
	if err == nil {
		err = json.Unmarshal(data, p)
	}
	if err == nil {
		p.Scenario, err = scenario.Parse("its scenario", []byte(p.ScenarioTOML))
	}
	if err == nil {
		err = p.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged; restore it, or start in a new folder: %w", p.path(planFile), err)
	}
	return p, nil
}

// Erase removes the network in dir, if there is one, and leaves any other files. It refuses one that is running.
func Erase(dir string) error {
	p, err := Load(dir)
	if errors.Is(err, ErrNoNetwork) {
		return nil
	}
	if err != nil {
		return err
	}
	var names []string
	for _, route := range p.Routes() {
		names = append(names, route.deploymentFile())
	}
	return p.remove(append(names, networkFile, clientFile, manifestFile, processesDir, scratchDir, genesisDir, keysDir, planFile)...)
}

// EraseData removes what a stopped network has stored, which is nearly all of its size. Configs and logs stay.
func (p *Plan) EraseData() error {
	names := []string{genesisDir, scratchDir}
	for _, m := range p.Members() {
		names = append(names, filepath.Join(m.folder(), dataDir))
	}
	return p.remove(names...)
}

func (p *Plan) remove(names ...string) error {
	lock, err := p.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range names {
		if err := os.RemoveAll(p.path(name)); err != nil {
			return err
		}
	}
	return nil
}

// Members lists the network's processes, each with its host and ports. The company's have the last hosts to themselves.
func (p *Plan) Members() []Member {
	if p.members != nil {
		return slices.Clone(p.members)
	}
	members, _ := p.layOut()
	return members
}

// layOut also returns the ports that are left.
func (p *Plan) layOut() ([]Member, portDealer) {
	bridge, company := p.Shape.members(p.Scenario), companyMembers(p.Scenario)
	hosts := p.Hosts
	if len(hosts) == 0 {
		hosts = slices.Repeat([]string{loopback}, 1+sites(company))
	}
	dealt := len(hosts) - sites(company)
	dealHosts(bridge, hosts[:dealt])
	dealHosts(company, hosts[dealt:])
	members, ports := append(bridge, company...), portDealer{first: p.FirstPort}
	for i := range members {
		members[i].firstPort = ports.take(int(members[i].portCount()))
	}
	return members, ports
}

// dealHosts gives each site the next host, and starts again when they run out.
func dealHosts(members []Member, hosts []string) {
	site := 0
	for i := range members {
		if i > 0 && members[i].site != members[i-1].site {
			site++
		}
		members[i].Host = hosts[site%len(hosts)]
	}
}

func sites(members []Member) int {
	return len(slices.CompactFunc(slices.Clone(members), func(a, b Member) bool { return a.site == b.site }))
}

// Member finds a process by its name.
func (p *Plan) Member(name string) (Member, bool) {
	found := p.where(func(m Member) bool { return m.Name == name })
	if len(found) == 0 {
		return Member{}, false
	}
	return found[0], true
}

// WithRole lists the members that have a role, in order of their numbers.
func (p *Plan) WithRole(role Role) []Member {
	return p.where(func(m Member) bool { return m.Role == role })
}

// Validators lists one ledger's validators, in order of their numbers.
func (p *Plan) Validators(chain protocol.Side) []Member {
	return p.where(func(m Member) bool {
		return m.Role == Validator && m.Chain == chain && (chain == protocol.Ashgrove || m.Route == p.Scenario.Route())
	})
}

func (p *Plan) where(wanted func(Member) bool) []Member {
	return slices.DeleteFunc(p.Members(), func(m Member) bool { return !wanted(m) })
}

// URLs gives the members' URLs. Like Control's, they bypass the links: no cut hides a process from the lab.
func URLs(members []Member) []string {
	urls := make([]string, len(members))
	for i, m := range members {
		urls[i] = m.URL()
	}
	return urls
}

// Sockets gives the WebSocket URLs of one ledger's validators. They bypass the links too.
func (p *Plan) Sockets(chain protocol.Side) (urls []string) {
	for _, validator := range p.Validators(chain) {
		urls = append(urls, "ws://"+validator.Address(PublicPort))
	}
	return urls
}

// Control is the client of a node's control port.
func (p *Plan) Control(node Member) control.Node {
	return control.Node{URL: node.ControlURL(), Token: p.ControlToken}
}

// Ledger is the client of one ledger's validators, in the order of Validators.
func (p *Plan) Ledger(chain protocol.Side) control.Ledger {
	var ledger control.Ledger
	for _, validator := range p.Validators(chain) {
		ledger = append(ledger, p.Control(validator))
	}
	return ledger
}

// ConfigFile is the path of a member's config. Paths in it are relative to its folder.
func (p *Plan) ConfigFile(m Member) string { return p.path(m.folder(), configFile) }

// LogFile is the path of a member's output.
func (p *Plan) LogFile(m Member) string { return p.path(m.folder(), logFile) }

// DeploymentFile is the path of the public file that tells clients where the route is.
func (p *Plan) DeploymentFile() string { return p.path(p.deploymentFile()) }

func (p *Plan) deploymentFile() string { return p.Own("deployment") + ".toml" }

// ScratchDir is where faults may keep files. It is erased with the network's data.
func (p *Plan) ScratchDir() string { return p.path(scratchDir) }

func (p *Plan) path(elements ...string) string {
	return filepath.Join(append([]string{p.Dir}, elements...)...)
}

func (p *Plan) save() error { return writeJSON(p.path(planFile), p) }

// private is the mode of a network's files, many of which hold keys or the control token.
const private = 0o600

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return fsutil.Replace(path, append(data, '\n'), private)
}

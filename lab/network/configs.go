package network

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/adversary/flood"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// edge is one member's way to one port of another, in a linked network.
type edge struct{ client, server, listen, target string }

// wiring builds the members' configs. A config can name another member only through dial, so the edges that it
// collects are exactly the connections that the network makes.
type wiring struct {
	*Plan
	configs map[string]any
	edges   []edge
	ports   portDealer

	exchanges   map[string]string // the address to listen on, by target
	receivers   []Member          // the load's webhooks, by route
	gatewayURLs []string
	kmsPort     int // zero without a KMS
}

// wire builds each config with the plan as that member's route sees it.
func (p *Plan) wire() *wiring {
	members, ports := p.layOut()
	p = p.On(0)
	p.members = members
	w := &wiring{configs: map[string]any{}, ports: ports, exchanges: map[string]string{}}
	if p.Scenario.HasKMS() {
		w.kmsPort = w.ports.take(1)
	}
	for range p.Scenario.Routes() {
		if p.Scenario.HasWebhook() { // Like a gateway, it has links only if a fault needs them.
			w.receivers = append(w.receivers, Member{Name: customers.Name, Role: Gateway, Host: loopback, firstPort: w.ports.take(1)})
		}
	}
	for _, m := range members {
		w.Plan = p.On(m.Route)
		w.configs[m.Name] = configBuilders[m.Role](w, m)
	}
	w.Plan = p
	w.gatewayURLs = w.dialAll(customers, w.WithRole(Gateway))
	return w
}

// configBuilders is where a new service joins the network, besides Shape.members.
var configBuilders = map[Role]func(*wiring, Member) any{
	Validator:   (*wiring).nodeConfig,
	Follower:    (*wiring).nodeConfig,
	Signer:      (*wiring).signerConfig,
	Coordinator: (*wiring).coordinatorConfig,
	Monitor:     (*wiring).monitorConfig,
	API:         (*wiring).apiConfig,
	Gateway:     (*wiring).gatewayConfig,
	Filler:      (*wiring).fillerConfig,
	Database:    (*wiring).databaseConfig,
}

// dial returns the address at which client reaches one of server's ports.
func (w *wiring) dial(client, server Member, port Port) string {
	if !w.Linked || w.isSparedLinks(server) {
		return server.Address(port)
	}
	listen := net.JoinHostPort(loopback, strconv.Itoa(w.ports.take(1)))
	w.edges = append(w.edges, edge{client: client.Name, server: server.Name, listen: listen, target: server.Address(port)})
	return listen
}

func (w *wiring) listen(m Member, port Port) string {
	m.Host = w.listenHost()
	return m.Address(port)
}

// shared is the path of one of the network's files, as seen from a member's folder.
func shared(elements ...string) string {
	return filepath.Join(append([]string{"..", ".."}, elements...)...)
}

func (w *wiring) nodeConfig(m Member) any {
	rules, parties := w.Scenario.Ledger(m.Chain), w.parties()
	exempt := slices.DeleteFunc(w.ownAccounts(), func(account common.Address) bool {
		return rules.DropAdmin && (account == parties.Admin || account == parties.Guardian)
	})
	config := ledger.Config{
		ID:           m.Name,
		DataDir:      dataDir,
		GenesisDir:   shared(genesisDir, w.Scenario.LedgerName(m.Chain)),
		ControlToken: w.ControlToken,
		Listen:       ledger.Listen{RPC: w.listen(m, PublicPort), Control: w.listen(m, ControlPort)},
		Chain:        ledger.Chain{ID: w.Deployment().End(m.Chain).ChainID, BlockTime: service.Duration{Duration: rules.BlockTime.Duration}},
		Provider:     ledger.Provider(w.Scenario.Providers),
		Reorgs: ledger.Reorgs{
			Every:  service.Duration{Duration: rules.ReorgEvery.Duration},
			Depth:  [2]int(rules.ReorgDepth),
			Seed:   uint64(w.Scenario.Seed) << 1 >> 1, // TOML has no integer with the top bit set
			Exempt: exempt,
		},
	}
	config.Chain.GasLimit, config.Chain.MaxTxGas = w.GasLimits(m.Chain)
	config.Chain.MaxTxKiB, config.Chain.Fork = rules.MaxTxKiB, w.fork(m.Chain)
	if m.Role == Validator {
		config.Listen.Peer, config.Listen.Raft = w.listen(m, PeerPort), w.listen(m, RaftPort)
	}
	for _, other := range w.Validators(m.Chain) {
		validator := ledger.Validator{ID: other.Name}
		if other.Name != m.Name {
			validator.Peer = w.dial(m, other, PeerPort)
			if m.Role == Validator {
				validator.Raft = w.dial(m, other, RaftPort)
			}
		}
		config.Validators = append(config.Validators, validator)
	}
	return &config
}

// GasLimits returns the most gas of a ledger's blocks and of its transactions. Unless the scenario sets a limit, a
// block and a transaction have room for the scenario's largest flood.
func (p *Plan) GasLimits(chain protocol.Side) (block, tx uint64) {
	block, tx = ledger.DefaultGasLimit, ledger.DefaultMaxTxGas
	for _, f := range p.Scenario.On(p.Scenario.RouteOf(p.Scenario.LedgerName(chain))).Floods(chain) {
		block, tx = max(block, flood.Of(f).Gas()+ledger.DefaultGasLimit/2), max(tx, flood.Of(f).Gas())
	}
	rules := p.Scenario.Ledger(chain)
	if rules.Fork == scenario.Amsterdam {
		tx = scenario.EthereumTxGas
	}
	block = cmp.Or(rules.GasLimit, block)
	return block, min(cmp.Or(rules.MaxTxGas, tx), block)
}

// nodePath is what follows a node's address in the URLs that the bridge's services and clients are given.
func (p *Plan) nodePath() string {
	if p.Scenario.Providers == (scenario.Providers{}) {
		return ""
	}
	return ledger.ProviderPath
}

// checkBlockTime says early what every node of the ledger would say on reading its config.
func checkBlockTime(s *scenario.Scenario, chain protocol.Side) error {
	if blockTime := s.Ledger(chain).BlockTime.Duration; blockTime < time.Second || blockTime%time.Second != 0 {
		return fmt.Errorf("%s's block time is %s: it must be whole seconds, because block timestamps are", s.LedgerName(chain), blockTime)
	}
	return nil
}

func (p *Plan) writeConfigs() error {
	w := p.wire()
	for _, m := range p.Members() {
		if err := writeTOML(p.ConfigFile(m), w.configs[m.Name]); err != nil {
			return err
		}
	}
	var network configfile.NetworkFile
	for _, route := range p.Routes() {
		network.Routes = append(network.Routes, configfile.RouteFile{Name: route.Route().Name, Deployment: route.deploymentFile()})
		deployment := route.Deployment()
		deployment.Ashgrove.Labels, deployment.Brindle.Labels = p.Labels[protocol.Ashgrove], p.Labels[protocol.Brindle]
		if route.Scenario.Route() > 0 {
			deployment.Brindle.Labels = protocol.Labels{Name: strings.ToUpper(route.Route().Name[:1]) + route.Route().Name[1:]}
		}
		if err := writeTOML(route.DeploymentFile(), deployment); err != nil {
			return err
		}
	}
	return errors.Join(writeTOML(p.NetworkFile(), network), writeTOML(p.ClientFile(), p.clientConfig()))
}

func writeTOML(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return fsutil.Replace(path, text, private)
}

package network

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/protocol"
)

// Manifest is network.json: what a person or a script needs to use a network. It exists while the network is up.
type Manifest struct {
	Processes  []ProcessInfo       `json:"processes"`
	Ledgers    protocol.Deployment `json:"ledgers"`
	Deployment string              `json:"deployment"`
	// Routes has the two keys above for each further route.
	Routes       map[string]RouteInfo `json:"routes,omitempty"`
	PasswordFile string               `json:"password_file"`
	ControlToken string               `json:"control_token"`
	APIKey       string               `json:"api_key,omitempty"` // the gateway's
	Admin        WalletInfo           `json:"admin"`
	Guardian     WalletInfo           `json:"guardian"`
	Wallets      []WalletInfo         `json:"wallets,omitempty"`
}

// RouteInfo says where a route is.
type RouteInfo struct {
	Ledgers    protocol.Deployment `json:"ledgers"`
	Deployment string              `json:"deployment"`
}

// ProcessInfo describes a process on this host.
type ProcessInfo struct {
	Name   string `json:"name"`
	PID    int    `json:"pid"`
	Ledger string `json:"ledger,omitempty"`
	RPC    string `json:"rpc,omitempty"`
	URL    string `json:"url,omitempty"`
	// Control is a node's fault controls, or a service's health and metrics.
	Control string `json:"control"`
	// Command starts it again by hand, from Dir.
	Command []string `json:"command"`
	Dir     string   `json:"dir"`
}

// WalletInfo is a funded account.
type WalletInfo struct {
	Address    common.Address `json:"address"`
	Keystore   string         `json:"keystore"`
	PrivateKey hexutil.Bytes  `json:"private_key"`
	// Executors are the contracts through which the admin or the guardian acts, by ledger.
	Executors map[string]common.Address `json:"executors,omitempty"`
}

// ManifestFile is the path of network.json.
func (p *Plan) ManifestFile() string { return p.path(manifestFile) }

func (n *Network) writeManifest() error {
	manifest := Manifest{
		Ledgers: genesis.Deployment, Deployment: n.DeploymentFile(), PasswordFile: n.PasswordFile(), ControlToken: n.ControlToken, APIKey: n.APIKey,
		Routes: map[string]RouteInfo{},
	}
	for _, route := range n.Routes()[1:] {
		manifest.Routes[route.Scenario.RouteName()] = RouteInfo{route.Deployment(), route.DeploymentFile()}
	}
	for _, m := range n.local {
		process := n.Process(m.Name)
		info := ProcessInfo{Name: m.Name, PID: process.PID(), Control: m.ControlURL(), Command: process.Command, Dir: process.Dir}
		if m.IsNode() {
			info.Ledger, info.RPC = n.Scenario.On(m.Route).LedgerName(m.Chain), m.URL()
		} else {
			info.URL = m.URL()
		}
		manifest.Processes = append(manifest.Processes, info)
	}
	names := []string{AdminKey, GuardianKey}
	for i := 1; i <= n.Wallets; i++ {
		names = append(names, WalletKey(i))
	}
	accounts := make([]WalletInfo, len(names))
	for i, name := range names {
		key, err := n.Key(name)
		if err != nil {
			return err
		}
		accounts[i] = WalletInfo{n.Accounts[name], n.Keystore(name), crypto.FromECDSA(key), map[string]common.Address{}}
		if part, hasRole := executors[name]; hasRole {
			for _, side := range protocol.Sides {
				accounts[i].Executors[side.String()] = genesis.Address(side, part)
			}
		}
	}
	manifest.Admin, manifest.Guardian, manifest.Wallets = accounts[0], accounts[1], accounts[2:]
	return writeJSON(n.ManifestFile(), manifest)
}

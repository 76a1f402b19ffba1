package network

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Role is what a process does.
type Role string

// The roles. A service's role is also its subcommand of trestle.
const (
	Validator   Role = "validator"
	Follower    Role = "follower"
	Signer      Role = "signer"
	Coordinator Role = "coordinator"
	Monitor     Role = "monitor"
	API         Role = "api"
	Gateway     Role = "gateway"
	Filler      Role = "filler"
	Database    Role = "database" // the gateways'; a subcommand of trestle-lab
)

// Port is one of the addresses that a member listens on, as an offset from its first port.
type Port int

// A validator has all four ports, a machine under Patroni has five, and any other member the first two.
const (
	PublicPort  Port = iota // a node's JSON-RPC, or a service's HTTP
	ControlPort             // a node's status and faults, or a service's health and metrics
	PeerPort
	RaftPort
)

// Shape says how much of the network to run. The contracts know at least five signers, and need a majority.
type Shape struct {
	Validators   int  `json:"validators"` // on each ledger
	Signers      int  `json:"signers"`
	Coordinators int  `json:"coordinators"`
	Monitor      bool `json:"monitor"`
	APIs         int  `json:"apis"`
	// OwnNodes gives each signer, and the monitor, a follower of each ledger. Without them it reads from a validator.
	OwnNodes bool `json:"own_nodes"`
	// APIHeadAge is the least max_head_age of the API, for a test that reads from it while it holds a ledger still.
	APIHeadAge time.Duration `json:"api_head_age,omitempty"`
}

var (
	// Full is the network as designed.
	Full = Shape{Validators: 3, Signers: signerCount, Coordinators: 2, Monitor: true, APIs: 2, OwnNodes: true}
	// Light is the least that carries a transfer, and watches over it.
	Light = Shape{Validators: 1, Signers: 3, Coordinators: 1, Monitor: true}
)

const (
	signerCount = 5
	maxSigners  = 19 // and only without links, which would need too many ports
)

// Member is one process of a network.
type Member struct {
	Name  string
	Role  Role
	Chain protocol.Side // of a node
	Route int           // that a node's ledger belongs to
	Host  string

	site      string // members of one site share a host
	firstPort int
}

// IsNode tells a ledger's node from a service of the bridge.
func (m Member) IsNode() bool { return m.Role == Validator || m.Role == Follower }

// IsOptional tells a process that no transfer needs. A network neither waits long for one, nor fails for it.
func (m Member) IsOptional() bool { return m.Role == API }

// Address is the host:port at which others reach one of the member's ports.
func (m Member) Address(port Port) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(m.firstPort+int(port)))
}

// URL is where a node serves JSON-RPC, over HTTP and WebSocket, or a service its HTTP.
func (m Member) URL() string {
	if m.Role == Coordinator || m.Role == Monitor || m.Role == Filler || m.Role == Database { // they serve the public nothing
		return m.ControlURL()
	}
	return "http://" + m.Address(PublicPort)
}

// ControlURL is where a node takes faults, or a service serves /readyz and /metrics.
func (m Member) ControlURL() string { return "http://" + m.Address(ControlPort) }

func (m Member) portCount() Port {
	if m.Role == Validator {
		return RaftPort + 1
	}
	if m.Role == Database && scenario.Target(m.Name).Kind() == scenario.DatabaseMachine {
		return patroniPort + 1
	}
	return ControlPort + 1
}

// folder is the member's working directory, within the network's.
func (m Member) folder() string {
	return filepath.Join(processesDir, strings.ReplaceAll(m.Name, "/", "-"))
}

// members lists the shape's processes, in the order in which their sites are dealt to hosts.
func (s Shape) members(played *scenario.Scenario) []Member {
	var members []Member
	nodes := func(role Role, format, site string) {
		for _, route := range played.Routes() {
			for _, chain := range route.Sides() {
				name := fmt.Sprintf(format, route.LedgerName(chain))
				members = append(members, Member{Name: name, Role: role, Chain: chain, Route: route.Route(), site: site})
			}
		}
	}
	for n := 1; n <= s.Validators; n++ {
		nodes(Validator, "%s/"+numbered(Validator, n), numbered(Validator, n))
	}
	service := func(name string, role Role, ownNodes bool) {
		members = append(members, Member{Name: name, Role: role, site: name})
		if ownNodes {
			nodes(Follower, name+"/%s", name)
		}
	}
	for n := 1; n <= s.Signers; n++ {
		service(numbered(Signer, n), Signer, s.OwnNodes)
	}
	for n := 1; n <= s.Coordinators; n++ {
		service(numbered(Coordinator, n), Coordinator, false)
	}
	if s.Monitor {
		service(monitorKey, Monitor, s.OwnNodes)
	}
	for n := 1; n <= s.APIs; n++ {
		service(numbered(API, n), API, false)
	}
	for n := 1; n <= played.Fillers.Count; n++ {
		service(numbered(Filler, n), Filler, false)
	}
	return members
}

func numbered(role Role, n int) string { return fmt.Sprintf("%s-%d", role, n) }

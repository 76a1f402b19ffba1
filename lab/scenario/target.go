package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/protocol"
)

// Target names what a fault acts on, such as "signer-2/brindle".
type Target string

// Kind is the sort of thing that a Target names.
type Kind int

// The kinds of target.
const (
	Unknown         Kind = iota
	Signer               // signer-N
	SignerNode           // signer-N/LEDGER
	Operator             // operator-N: a signer and its nodes
	Coordinator          // coordinator-N
	Monitor              // monitor
	MonitorNode          // monitor/LEDGER
	API                  // api-N
	Filler               // filler-N
	Gateway              // gateway-N
	GatewayDB            // gateway-db: under Patroni, all of its machines
	DatabaseMachine      // gateway-db-N
	DatabaseRole         // gateway-db/primary or gateway-db/standby: whichever machine is that when the fault begins
	Validator            // LEDGER/validator-N
	Leader               // LEDGER/leader: whichever validator makes blocks when the fault begins
	WholeLedger          // LEDGER
)

// The targets of the kind DatabaseRole.
const (
	Primary Target = "gateway-db/primary"
	Standby Target = "gateway-db/standby"
)

const validatorsPerLedger = 3

// spellings are tried in order, since a ledger may have nearly any name.
var spellings = [...]*regexp.Regexp{
	Signer:          spelling(`signer-N`),
	SignerNode:      spelling(`signer-N/LEDGER`),
	Operator:        spelling(`operator-N`),
	Coordinator:     spelling(`coordinator-N`),
	Monitor:         spelling(`monitor`),
	MonitorNode:     spelling(`monitor/LEDGER`),
	API:             spelling(`api-N`),
	Filler:          spelling(`filler-N`),
	Gateway:         spelling(`gateway-N`),
	GatewayDB:       spelling(`gateway-db`),
	DatabaseMachine: spelling(`gateway-db-N`),
	DatabaseRole:    spelling(`gateway-db/(?:primary|standby)`),
	Validator:       spelling(`LEDGER/validator-N`),
	Leader:          spelling(`LEDGER/leader`),
	WholeLedger:     spelling(`LEDGER`),
}

func spelling(form string) *regexp.Regexp {
	return regexp.MustCompile("^" + strings.NewReplacer("N", `(?P<n>[1-9][0-9]?)`, "LEDGER", `(?P<ledger>`+namePattern+`)`).Replace(form) + "$")
}

// Kind is Unknown if the target has no known form. Only its scenario can tell whether it exists.
func (t Target) Kind() Kind {
	return Kind(1 + slices.IndexFunc(spellings[1:], func(form *regexp.Regexp) bool { return form.MatchString(string(t)) }))
}

func (t Target) part(name string) string {
	if form := spellings[t.Kind()]; form != nil && form.SubexpIndex(name) > 0 {
		return form.FindStringSubmatch(string(t))[form.SubexpIndex(name)]
	}
	return ""
}

// Index is the N in the target's name, counted from 1, or 0 if it has none.
func (t Target) Index() int {
	n, _ := strconv.Atoi(t.part("n")) // no digits give 0
	return n
}

// Ledger is the ledger in the target's name, or empty if it has none.
func (t Target) Ledger() string { return t.part("ledger") }

// Chain is the side that the target's ledger is on. It means nothing for a kind without one.
func (t Target) Chain() protocol.Side {
	if t.Ledger() == protocol.Ashgrove.String() {
		return protocol.Ashgrove
	}
	return protocol.Brindle
}

// Processes expands an operator to its signer and nodes, a whole ledger to its validators, and a replicated database to
// its machines. Any other target, a leader included, stands for itself.
func (s *Scenario) Processes(t Target) (all []Target) {
	numbered := func(format string, count int) {
		for n := 1; n <= count; n++ {
			all = append(all, t+Target(fmt.Sprintf(format, n)))
		}
	}
	switch kind := t.Kind(); {
	case kind == Operator:
		all = []Target{Target(fmt.Sprintf("signer-%d", t.Index()))}
		for _, ledger := range s.LedgerNames() {
			all = append(all, all[0]+"/"+Target(ledger))
		}
	case kind == WholeLedger:
		numbered("/validator-%d", validatorsPerLedger)
	case kind == GatewayDB && s.Gateway.Database == Patroni:
		numbered("-%d", PatroniMachines)
	default:
		all = []Target{t}
	}
	return all
}

// has tells whether the scenario's full network has the target.
func (s *Scenario) has(t Target) bool {
	most := map[Kind]int{
		Signer: 5, SignerNode: 5, Operator: 5, Coordinator: 2, API: 2, Validator: validatorsPerLedger,
		Filler: s.Fillers.Count, Gateway: s.Gateway.ReplicaCount(), DatabaseMachine: PatroniMachines,
	}
	switch kind := t.Kind(); {
	case kind == Unknown || t.Index() > most[kind]:
		return false
	case kind == DatabaseMachine || kind == DatabaseRole:
		return s.Gateway.Database == Patroni
	}
	return t.Ledger() == "" || slices.Contains(s.LedgerNames(), t.Ledger())
}

func (s *Scenario) targetHelp() string {
	return "use signer-N or operator-N (1 to 5), coordinator-N or api-N (1 or 2), monitor, gateway-N (up to gateway.replicas), " +
		"filler-N (up to fillers.count), gateway-db, signer-N/LEDGER, monitor/LEDGER, LEDGER, LEDGER/validator-N (1 to 3) or LEDGER/leader, " +
		"where LEDGER is one of " + strings.Join(s.LedgerNames(), ", ") + `. With database = "patroni" there are also ` +
		"gateway-db-N (1 to 3), gateway-db/primary and gateway-db/standby"
}

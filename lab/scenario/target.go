package scenario

import (
	"fmt"
	"regexp"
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
	Unknown     Kind = iota
	Signer           // signer-N
	SignerNode       // signer-N/CHAIN
	Operator         // operator-N: a signer and its two nodes
	Coordinator      // coordinator-N
	Monitor          // monitor
	MonitorNode      // monitor/CHAIN
	API              // api-N
	Gateway          // gateway-N
	GatewayDB        // gateway-db
	WholeLedger      // CHAIN
	Validator        // CHAIN/validator-N
	Leader           // CHAIN/leader: whichever validator makes blocks when the fault begins
)

const validatorsPerLedger = 3

var spellings = map[Kind]*regexp.Regexp{
	Signer:      regexp.MustCompile(`^signer-[1-5]$`),
	SignerNode:  regexp.MustCompile(`^signer-[1-5]/(ashgrove|brindle)$`),
	Operator:    regexp.MustCompile(`^operator-[1-5]$`),
	Coordinator: regexp.MustCompile(`^coordinator-[12]$`),
	Monitor:     regexp.MustCompile(`^monitor$`),
	MonitorNode: regexp.MustCompile(`^monitor/(ashgrove|brindle)$`),
	API:         regexp.MustCompile(`^api-[12]$`),
	Gateway:     regexp.MustCompile(`^gateway-[12]$`),
	GatewayDB:   regexp.MustCompile(`^gateway-db$`),
	WholeLedger: regexp.MustCompile(`^(ashgrove|brindle)$`),
	Validator:   regexp.MustCompile(`^(ashgrove|brindle)/validator-[1-3]$`),
	Leader:      regexp.MustCompile(`^(ashgrove|brindle)/leader$`),
}

const targetHelp = "use signer-N or operator-N (1 to 5), coordinator-N, api-N or gateway-N (1 or 2), gateway-db, monitor, " +
	"signer-N/LEDGER, monitor/LEDGER, LEDGER, LEDGER/validator-N (1 to 3) or LEDGER/leader, " +
	"where LEDGER is ashgrove or brindle"

// Kind is Unknown if the target is misspelt.
func (t Target) Kind() Kind {
	for kind, spelling := range spellings {
		if spelling.MatchString(string(t)) {
			return kind
		}
	}
	return Unknown
}

// Index is the N in the target's name, counted from 1, or 0 if it has none.
func (t Target) Index() int {
	_, rest, _ := strings.Cut(string(t), "-")
	digits, _, _ := strings.Cut(rest, "/")
	n, _ := strconv.Atoi(digits) // no digits give 0
	return n
}

// Chain is the ledger in the target's name. It means nothing for a kind without one.
func (t Target) Chain() protocol.Side {
	if strings.Contains(string(t), protocol.Brindle.String()) {
		return protocol.Brindle
	}
	return protocol.Ashgrove
}

// Processes expands an operator to its three processes and a whole ledger to
// its validators. Any other target, a leader included, stands for itself.
func (t Target) Processes() []Target {
	switch t.Kind() {
	case Operator:
		signer := Target(fmt.Sprintf("signer-%d", t.Index()))
		return []Target{signer, signer + "/ashgrove", signer + "/brindle"}
	case WholeLedger:
		validators := make([]Target, validatorsPerLedger)
		for i := range validators {
			validators[i] = Target(fmt.Sprintf("%s/validator-%d", t, i+1))
		}
		return validators
	default:
		return []Target{t}
	}
}

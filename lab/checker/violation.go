package checker

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Kind is a sort of violation.
type Kind string

// The kinds of violation. docs/scenarios.md explains each.
const (
	Forged             Kind = "forged"
	WrongRecipient     Kind = "wrong_recipient"
	Premature          Kind = "premature"
	DeliveredTwice     Kind = "delivered_twice"
	MintedAndRefunded  Kind = "minted_and_refunded"
	Vanished           Kind = "vanished"
	Renumbered         Kind = "renumbered"
	SupplyAboveBacking Kind = "supply_above_backing"
	Counterfeited      Kind = "counterfeited"

	Missing           Kind = "missing"
	UnexplainedTokens Kind = "unexplained_tokens"
	CrossedRoutes     Kind = "crossed_routes"
	CapExceeded       Kind = "cap_exceeded"
	BrokenRule        Kind = "broken_rule"
	LoadNotOffered    Kind = "load_not_offered"
	NotDrained        Kind = "not_drained"
	Unexpected        Kind = "expectation"

	OnwardLost    Kind = "onward_lost"
	OnwardTwice   Kind = "onward_twice"
	BadFill       Kind = "bad_fill"
	CreditedTwice Kind = "credited_twice"

	PaidTwice      Kind = "paid_twice"
	PaymentLost    Kind = "payment_lost"
	RefusedButPaid Kind = "refused_but_paid"
	Unrequested    Kind = "unrequested"
	Misreported    Kind = "misreported"
)

// Violation is every finding of one kind on one route.
type Violation struct {
	Kind         Kind          `json:"kind"`
	Route        string        `json:"route,omitempty"` // empty if it concerns the whole run
	Message      string        `json:"message"`         // about the first of them
	Count        int           `json:"count"`
	Transactions []common.Hash `json:"transactions"`

	named map[common.Hash]bool
}

// maxNamed bounds a violation's list, which a theft at peak could make endless.
const maxNamed = 100_000

// finding is one thing that went wrong.
type finding struct {
	kind    Kind
	message string
	txs     []*common.Hash
	at      time.Time
}

// Violations keeps one Violation of each kind, in the order of their first findings.
type Violations []*Violation

func (all *Violations) add(f finding) {
	i := slices.IndexFunc(*all, func(v *Violation) bool { return v.Kind == f.kind })
	if i < 0 {
		i = len(*all)
		*all = append(*all, &Violation{Kind: f.kind, Message: f.message, Transactions: []common.Hash{}, named: map[common.Hash]bool{}})
	}
	v := (*all)[i]
	v.Count++
	for _, tx := range f.txs {
		if len(v.Transactions) < maxNamed && !v.named[*tx] {
			v.named[*tx] = true
			v.Transactions = append(v.Transactions, *tx)
		}
	}
}

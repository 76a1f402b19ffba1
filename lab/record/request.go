package record

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Key is the idempotency key of the nth transfer that is scheduled on one of a route's ledgers.
func Key(route *scenario.Scenario, chain protocol.Side, n int) string {
	if route.Route() > 0 && chain == protocol.Ashgrove {
		return fmt.Sprintf("%s.%s-%d", chain, route.RouteName(), n)
	}
	return fmt.Sprintf("%s-%d", route.LedgerName(chain), n)
}

// Exchange is what the gateway answered to one request, its copy and their retries.
type Exchange struct {
	Payment string    // the ID that it acknowledged; empty if it never did
	Refusal int       // the status with which it refused, or zero
	Created time.Time // according to that acknowledgement
	// OtherPayment is a second payment that it gave for the same key.
	OtherPayment string
	Statement    Statement
	Events       *Events // nil unless they were followed

	// IsHooked says that the payment's account has a webhook. HeardEnd is the first final status that it got, at HeardAt.
	IsHooked bool
	HeardEnd string
	HeardAt  time.Duration
}

// Recognise compares a later answer with the acknowledgement. An ID follows from its key, so only the time of creation
// shows that a payment was lost and then made again by a copy of its request.
func (e *Exchange) Recognise(id string, created time.Time) {
	if e.Payment != "" && (id != e.Payment || !created.Equal(e.Created)) {
		e.OtherPayment = fmt.Sprintf("%s, created %s later", id, created.Sub(e.Created))
	}
}

// Events is what the gateway announced of one payment while the run went on.
type Events struct {
	Last Statement
	// Retracted is a status that never changes, if another event followed it.
	Retracted string
}

// Add takes the payment's next event.
func (e *Events) Add(said Statement) {
	if e.Last.IsFinal() {
		e.Retracted = e.Last.Status
	}
	e.Last = said
}

// IsRefusal tells whether an HTTP status says that nothing was stored, and that a retry will not help.
func IsRefusal(status int) bool {
	return status >= http.StatusBadRequest && status < http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// Statement is the last that the gateway reported of a payment, in its own words.
type Statement struct {
	AskedAt             time.Duration
	Status              string // empty if it never answered, and NotFound if it did not know the payment
	Reason              string
	Sender, Recipient   common.Address
	Amount              uint64
	Ref                 common.Hash
	Transfer            string // such as "deposits/0/17"
	SecondLeg           string // the same, of an onward payment's deposit
	Source, Destination Inclusion
}

// NotFound is the Status of a payment that the gateway says it does not have.
const NotFound = "not_found"

// Inclusion is a transaction in a block.
type Inclusion struct {
	Hash  common.Hash `json:"hash"`
	Block uint64      `json:"block"`
}

// IsSettled tells whether the gateway has nothing more to do for the payment.
func (s Statement) IsSettled() bool {
	switch s.Status {
	case "", "queued", "sending", "sent", "delivered":
		return false
	}
	return true
}

// IsFinal tells whether the status is one that never changes. A debt may yet be paid.
func (s Statement) IsFinal() bool { return s.IsSettled() && s.Status != "owed" }

// tx is the transaction that sent the transfer. For a request, that is the gateway's word.
func (s Sent) tx() common.Hash {
	if s.Exchange != nil {
		return s.Exchange.Statement.Source.Hash
	}
	return s.Tx
}

var requestHeadings = []string{"key", "instant", "number", "payment", "refusal", "asked_s", "status", "reason", "transfer"}

func (s Sent) requestColumns(key string) []string {
	if s.Exchange == nil {
		return make([]string, len(requestHeadings))
	}
	said := s.Exchange.Statement
	return []string{
		key, strconv.FormatBool(s.Instant), strconv.FormatUint(s.Number, 10), s.Exchange.Payment, strconv.Itoa(s.Exchange.Refusal),
		seconds(said.AskedAt), said.Status, said.Reason, said.Transfer,
	}
}

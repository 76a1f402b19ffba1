package payments

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxMany is the most payments that one request may create.
const MaxMany = 1_000

// Keyed is a request with its idempotency key.
type Keyed struct {
	IdempotencyKey string `json:"idempotency_key"`
	Request
}

// Many asks for several payments, each of which is accepted or refused by itself.
type Many struct {
	Payments []Keyed `json:"payments" minItems:"1" maxItems:"1000" nullable:"false"`
}

// Result has either a Payment or an Error.
type Result struct {
	Payment *Payment `json:"payment,omitempty"`
	Error   *Error   `json:"error,omitempty"`
}

// Results answers Many, in the same order.
type Results struct {
	Results []Result `json:"results" nullable:"false"`
}

// Page is a part of a list of payments.
type Page struct {
	Payments []Payment `json:"payments" nullable:"false"`
	Next     string    `json:"next,omitempty"` // the cursor of the next page, if there may be one
}

// Event says that a payment has changed.
type Event struct {
	Number  int64     `json:"number"` // It is higher for each later event.
	Created time.Time `json:"created"`
	Payment Payment   `json:"payment"` // as it was after the change
}

// Events is the answer to a request for events, and the body of a webhook. The oldest is first.
type Events struct {
	Events []Event `json:"events" nullable:"false"`
}

// Account describes the gateway, and the API key that asks.
type Account struct {
	// Route is the one that the treasury, the balances and the queues are of. Routes names all that the replica serves.
	Route  string   `json:"route"`
	Routes []string `json:"routes" nullable:"false"`
	// HomeLedger names the ledger that has the dollars. A route has the name of its other one.
	HomeLedger string `json:"home_ledger"`

	Treasury common.Address `json:"treasury"`
	// Sponsor submits customers' orders. An order that names a submitter must name this one.
	Sponsor common.Address `json:"sponsor"`
	// BrindleChainID and BackedToken name the bridge that it pays over. A move keeps both.
	BrindleChainID uint64         `json:"brindle_chain_id"`
	BackedToken    common.Address `json:"backed_token"`
	// Balances is missing until the replica has read both ledgers. An API key that has an account gets neither it nor Queues.
	Balances *Balances       `json:"balances,omitempty"`
	Float    protocol.Amount `json:"float"` // the backed tokens that it keeps for instant payments
	// MaxQueueSeconds is how long it may need to send what is queued, before it answers 429.
	MaxQueueSeconds float64 `json:"max_queue_seconds"`
	// RetentionSeconds is how long it keeps a payment that has ended. It keeps the key and the status for ever.
	RetentionSeconds float64 `json:"retention_seconds"`
	Queues           []Queue `json:"queues" nullable:"false"`
	APIKey           APIKey  `json:"api_key"`
	// Limits are those of the API key's account, and SpentToday is what all of its keys have paid in this day, in UTC.
	Limits     Limits          `json:"limits,omitzero"`
	SpentToday protocol.Amount `json:"spent_today,omitzero"`
	// Partners names the other accounts, to a key of the company's. A ledger reference that begins with such a name and a slash is that account's.
	Partners []string `json:"partners,omitempty" nullable:"false"`
}

// Balances is what the treasury held when the replica last read the ledgers.
type Balances struct {
	Dollars protocol.Amount `json:"dollars"` // on Ashgrove
	Backed  protocol.Amount `json:"backed"`  // on Brindle
	AsOf    transfer.AsOf   `json:"as_of"`
}

// Queue is the queued payments of one kind.
type Queue struct {
	Name    string          `json:"name" enum:"deposits,burns,instant,sponsored_deposits,sponsored_burns"`
	Count   int64           `json:"count"`
	Amount  protocol.Amount `json:"amount"`
	Waiting Reason          `json:"waiting,omitzero"` // why they cannot go now
}

// APIKey is what a caller may do. A limit that is missing does not apply.
type APIKey struct {
	Name              string          `json:"name"`
	Account           string          `json:"account,omitempty"`
	Scopes            []string        `json:"scopes" nullable:"false"`
	MaxAmount         protocol.Amount `json:"max_amount,omitzero"`
	DailyAmount       protocol.Amount `json:"daily_amount,omitzero"`
	DailySponsoredGas uint64          `json:"daily_sponsored_gas,omitzero"`
	// SpentToday is what counts against DailyAmount so far in this day, in UTC.
	SpentToday protocol.Amount `json:"spent_today,omitzero"`
}

package payments

import (
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Screening is the body that a gateway posts to the company's screening hook.
type Screening struct {
	Payments []Candidate `json:"payments"`
}

// Candidate is a queued payment that is about to be sent. The hook may be asked about it more than once.
type Candidate struct {
	ID             string             `json:"id"`
	IdempotencyKey string             `json:"idempotency_key"`
	Account        string             `json:"account,omitempty"` // whose key that is, unless it is the company's own
	Route          string             `json:"route"`
	Created        time.Time          `json:"created"`
	Direction      protocol.Direction `json:"direction"`
	Speed          Speed              `json:"speed"`
	Customer       common.Address     `json:"customer,omitzero"` // who signed the order, unless the treasury pays
	Recipient      common.Address     `json:"recipient"`
	Onward         string             `json:"onward,omitempty"`   // the route on whose ledger a payout pays its recipient, if it goes on
	RefundTo       common.Address     `json:"refund_to,omitzero"` // who is paid on the home ledger if it cannot go on, unless that is its sender
	Amount         protocol.Amount    `json:"amount"`
	Reference      string             `json:"reference,omitempty"`
	Metadata       map[string]string  `json:"metadata,omitempty"`
}

// Decisions is the hook's answer. It must have a Decision for every Candidate.
type Decisions struct {
	Decisions []Decision `json:"decisions"`
}

// Decision is what is to become of one Candidate.
type Decision struct {
	ID      string `json:"id"`
	Action  Action `json:"action"`
	Message string `json:"message,omitempty"` // It is shown in the payment's Reason.
	// RetryAfter is the seconds after which a held payment is screened again. The default is 60.
	RetryAfter uint32 `json:"retry_after,omitempty"`
}

// Ruling is a decision that the company posts, after its hook has held a payment.
type Ruling struct {
	Action  Action `json:"action" enum:"allow,deny"`
	Message string `json:"message,omitempty"` // It is shown in a denied payment's Reason.
}

// Action is a kind of Decision.
type Action string

// The actions.
const (
	Allow Action = "allow"
	Deny  Action = "deny" // The payment fails.
	Hold  Action = "hold" // The payment stays queued, and others go past it, until Client.Decide or the next question.
)

// VerifyScreening is VerifyWebhook for a request to the screening hook.
func VerifyScreening(secret string, header http.Header, body []byte) ([]Candidate, error) {
	var screening Screening
	err := verify(secret, header, body, &screening)
	return screening.Payments, err
}

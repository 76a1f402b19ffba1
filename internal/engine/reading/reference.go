package reading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Reference is a sender's own name for a payment: a text, or a number in a series.
type Reference struct {
	Text     string            `json:"reference,omitempty"`
	Numbered transfer.Numbered `json:"numbered,omitzero"`
}

// Text returns a text reference.
func Text(text string) Reference { return Reference{Text: text} }

// Number returns a numbered reference.
func Number(series string, number uint64) Reference {
	return Reference{Numbered: transfer.Numbered{Series: series, Number: number}}
}

// IsNumbered reports whether it is a number, and not a text.
func (r Reference) IsNumbered() bool { return r.Numbered != transfer.Numbered{} }

// Ref is the reference as the ledger shows it. For a text, that is its Keccak-256 hash.
func (r Reference) Ref() common.Hash {
	if r.IsNumbered() {
		ref, _ := r.Numbered.Ref() // validate reports the error.
		return ref
	}
	return crypto.Keccak256Hash([]byte(r.Text))
}

func (r Reference) String() string {
	if r.IsNumbered() {
		return r.Numbered.String()
	}
	return fmt.Sprintf("the reference %q", r.Text)
}

// Validate refuses a reference that could name no payment.
func (r Reference) Validate() (err error) {
	switch {
	case r.IsNumbered() && r.Text != "":
		err = errors.New("a reference is a text or a number, and not both")
	case r.IsNumbered():
		_, err = r.Numbered.Ref()
	case r.Text == "":
		err = errors.New("the order has no reference, which is what keeps it from being paid twice")
	case !utf8.ValidString(r.Text):
		err = fmt.Errorf("the reference %q is not UTF-8, so it would change if it were stored as JSON; use hex for bytes", r.Text)
	}
	if err != nil {
		return Refuse("%w", err)
	}
	return nil
}

// State is what has become of a reference.
type State string

// The states.
const (
	Unused    State = "unused" // A transaction or a signed order that is on its way may still pay it.
	Paid      State = "paid"
	Cancelled State = "cancelled"
	Filled    State = "filled"  // Its source has not paid it, but a filler has, as when a reorg drops a fast deposit. Compare the Payment with the order.
	Expired   State = "expired" // It is a number behind its window. It may or may not have been paid, and never will be now.
)

// Use says what has become of one reference.
type Use struct {
	Reference
	State State `json:"state"`
	// Final means that no reorg is expected to change the State. An unused reference is never final.
	Final bool `json:"final"`
	// Payment is set if it is Paid. If it is Filled, it is the deposit as the filler gave it, and the fill's transaction on the destination.
	Payment *Payment `json:"payment,omitempty"`
	// MayBeFilled means that the State of an unpaid deposit is only its source's. If it was sent as a fast deposit that a reorg dropped,
	// the destination does not show whether a filler has paid its recipient.
	MayBeFilled bool `json:"may_be_filled,omitempty"`
	// Conflict is set only in a UsedError. It means that the Payment is not the one that was ordered.
	Conflict bool `json:"conflict,omitempty"`
}

// Payment is what a reference paid on its source. Status says whether it has arrived.
type Payment struct {
	To     common.Address  `json:"to"`
	Amount protocol.Amount `json:"amount"`
	Tx     common.Hash     `json:"tx"`
	Block  uint64          `json:"block"`
	// Spelling is the text under which it was paid, if that is not the reference itself: an unclean one, or one with or without an emoji's selector or its route's name.
	Spelling string `json:"spelling,omitempty"`
	// Instant means that it was paid on Brindle from the sender's own tokens, and did not cross the bridge.
	Instant bool `json:"instant,omitempty"`
	// Route is set if it was paid on another route than the one that was asked.
	Route string `json:"route,omitempty"`
	// LastChain is the chain ID of an onward transfer's last ledger.
	LastChain uint64 `json:"last_chain_id,omitempty"`
	// Fast means that it was offered to fillers. FillFeeBps is their fee, which is read only for a payroll's rows.
	Fast       bool   `json:"fast,omitempty"`
	FillFeeBps uint16 `json:"fill_fee_bps,omitempty"`
	// OtherBridge is as in Sent.
	OtherBridge common.Address `json:"other_bridge,omitzero"`
}

func (u Use) String() string {
	switch p := u.Payment; {
	case u.State == Filled:
		return fmt.Sprintf("a filler has paid %s under %s, for a fast deposit of %s that no block has, in transaction %s", p.To, u.Reference, p.Amount, p.Tx)
	case p != nil && p.Route != "":
		return fmt.Sprintf("%s has already paid %s to %s on the route %s, in transaction %s", u.Reference, p.Amount, p.To, p.Route, p.Tx)
	case p != nil && p.LastChain != 0:
		return fmt.Sprintf("%s has already paid %s to %s on chain %d, in transaction %s", u.Reference, p.Amount, p.To, p.LastChain, p.Tx)
	case p != nil && p.Spelling != "":
		return fmt.Sprintf("%s, spelled %+q, has already paid %s to %s, in transaction %s", u.Reference, p.Spelling, p.Amount, p.To, p.Tx)
	case p != nil && p.Instant:
		return fmt.Sprintf("%s has already paid %s to %s without crossing the bridge, in transaction %s", u.Reference, p.Amount, p.To, p.Tx)
	case p != nil:
		return fmt.Sprintf("%s has already paid %s to %s, in transaction %s", u.Reference, p.Amount, p.To, p.Tx)
	case u.State == Expired:
		return fmt.Sprintf("%s has expired, and the ledger no longer says whether it was paid", u.Reference)
	}
	return fmt.Sprintf("%s is %s", u.Reference, u.State)
}

// Uses has a Use for each reference that was asked about, in the same order.
type Uses struct {
	Uses []Use `json:"references"`
	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// ValidateReferences refuses references that could name no payment.
func ValidateReferences(direction protocol.Direction, references []Reference) error {
	for _, reference := range references {
		if err := reference.Validate(); err != nil {
			return err
		}
	}
	return CheckDirection(direction)
}

// CheckClean refuses a text that is neither clean nor used.
func CheckClean(found []Claim) error {
	for _, one := range found {
		if err := transfer.CheckReference(one.Text); err != nil && one.State == Unused {
			return Refuse("%w", err)
		}
	}
	return nil
}

// NextInWindow returns the number after the highest that an account has used in its window, or that this client has given out for it in
// the last day. Store it with its order, and never ask again for a retry. Number an account's orders in one client only.
func (c *Reader) NextInWindow(ctx context.Context, owner common.Address) (uint64, error) {
	used, err := Read(ctx, c, func(both Views) (uint64, error) {
		v := both[protocol.Brindle]
		window, err := v.windowOf(ctx, v.Head.Hash, owner)
		return uint64(window.Highest), errors.Join(err, v.Behind)
	})
	if err != nil {
		return 0, err
	}
	return c.given.next(owner, used), nil
}

// givenFor is how long a number that has been given out is kept from other orders. No gateway takes an order that lives longer.
const givenFor = 24 * time.Hour

// givenNumbers has the last number that each account was given, for at least givenFor.
type givenNumbers struct {
	mu           sync.Mutex
	since        time.Time
	newer, older map[common.Address]uint64
}

func (g *givenNumbers) next(owner common.Address, used uint64) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.since) >= givenFor {
		g.since, g.newer, g.older = time.Now(), map[common.Address]uint64{}, g.newer
	}
	g.newer[owner] = max(used, g.newer[owner], g.older[owner]) + 1
	return g.newer[owner]
}

func (v *View) windowOf(ctx context.Context, at common.Hash, owner common.Address) (bindings.IMintWindow, error) {
	return bridge.View(ctx, v.RPC, v.Custodian, at, bridge.Mint.PackWindowOf(owner), bridge.Mint.UnpackWindowOf)
}

// WindowSize is how many numbers a window holds.
const WindowSize = 64

// UsesOf returns what callers see of some claims.
func UsesOf(found []Claim) []Use {
	uses := make([]Use, len(found))
	for i, one := range found {
		uses[i] = one.Use
	}
	return uses
}

// AreFinal reports whether no reorg is expected to change any of some claims.
func AreFinal(found []Claim) bool {
	return !slices.ContainsFunc(found, func(one Claim) bool { return !one.Final })
}

// PaidRef is the reference under which a paid claim is on the ledger, which may be a twin's.
func (c Claim) PaidRef() common.Hash {
	return Reference{cmp.Or(c.Payment.Spelling, c.Text), c.Numbered}.Ref()
}

// Due is what an order is to pay.
type Due struct {
	To        common.Address
	Amount    protocol.Amount
	LastChain uint64
	// IsNet means that the Amount is what is left after a filler's fee, as in a payroll's row. The payment then needs its FillFeeBps.
	IsNet bool
}

// Pays reports whether there is a payment, on the route that was asked, of what is due. Its speed and its spelling make no difference.
func (p *Payment) Pays(due Due) bool {
	if p == nil || p.To != due.To || p.LastChain != due.LastChain || p.Route != "" {
		return false
	} else if due.IsNet {
		return p.Amount-protocol.Offer{FeeBps: p.FillFeeBps}.Fee(p.Amount) == due.Amount
	}
	return p.Amount == due.Amount
}

// Is is Pays for a payment that is to be followed on this bridge, under its own reference.
func (p *Payment) Is(due Due, isInstant bool) bool {
	return p.Pays(due) && p.Instant == isInstant && p.Spelling == "" && p.OtherBridge == common.Address{}
}

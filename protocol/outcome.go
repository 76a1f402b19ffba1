package protocol

// Outcome is what an inbox did with an entry. The API's index stores these values, so they must not change.
type Outcome uint8

// The outcomes.
const (
	Credited Outcome = iota // the amount was minted or paid to the recipient
	Parked                  // the token refused the recipient, so the Vault recorded a debt
	Voided                  // a repair had cancelled the entry
	Refused                 // Brindle refuses the recipient, so it queued a refund
	Expired                 // the deposit's deadline had passed, so Brindle queued a refund
)

// Skipped reports whether the entry is a deposit that Brindle refunded instead of minting.
func (o Outcome) Skipped() bool { return o == Refused || o == Expired }

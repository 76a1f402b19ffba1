package scenario

import (
	"cmp"
	"math"
)

const (
	maxFillers    = 16
	defaultFeeBPS = 5
	mostFeeBPS    = 500 // that the Vault takes
	wholeBPS      = 10_000
)

// Fillers pay a fast deposit's recipient from their own tokens, before the deposit is final. Amounts are in whole units.
type Fillers struct {
	Count     int    `toml:"count,omitempty"`
	Inventory uint64 `toml:"inventory,omitempty"` // of each, on each route
	// FeeBPS is what a fast deposit offers, in hundredths of a percent. Nil is the default, and zero is no fee.
	FeeBPS        *uint64 `toml:"fee_bps,omitempty"`
	Confirmations *uint64 `toml:"confirmations,omitempty"` // nil: one
	MaxAtRisk     uint64  `toml:"max_at_risk,omitempty"`   // zero: the inventory
}

// FillerUser is the account of the nth filler, counted from 1. These come just below the treasuries.
func FillerUser(n int) User { return User(math.MaxUint32 - MaxDestinations - uint32(n)) }

// OfferedBPS is FeeBPS or its default.
func (f Fillers) OfferedBPS() uint64 { return *cmp.Or(f.FeeBPS, new(uint64(defaultFeeBPS))) }

// Fee is what a fast deposit of an amount offers. Both are in base units.
func (f Fillers) Fee(amount uint64) uint64 { return amount * f.OfferedBPS() / wholeBPS }

func (f Fillers) validate() *keyError {
	switch {
	case f.Count < 0 || f.Count > maxFillers:
		return badKey("count", "must be from 0 to %d", maxFillers)
	case f.Inventory > maxWholeUnits:
		return badKey("inventory", "must be at most %d", uint64(maxWholeUnits))
	case f.MaxAtRisk > maxWholeUnits:
		return badKey("max_at_risk", "must be at most %d", uint64(maxWholeUnits))
	case f.FeeBPS != nil && *f.FeeBPS > mostFeeBPS:
		return badKey("fee_bps", "must be at most %d, the most that a deposit can offer", mostFeeBPS)
	case f.Confirmations != nil && *f.Confirmations < 1:
		return badKey("confirmations", "must be at least 1, which is the deposit's own block")
	}
	return nil
}

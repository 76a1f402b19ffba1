package protocol

import "time"

// CapLimits are the most value that an inbox consumes: Daily in any 24 hours, and at any moment what is in a token
// bucket that holds Burst and takes Refill to fill.
type CapLimits struct {
	Daily, Burst Amount
	Refill       time.Duration
}

// DefaultCaps are those of a new deployment's inbox on each side. Both buckets refill at five times the value of peak
// traffic. Each is as small as its ledger allows, because a thief takes a full bucket at once: the Vault's holds one
// 12 s block's refill, and the Minter's holds what one Ashgrove block brings at twice peak.
var DefaultCaps = [2]CapLimits{
	Ashgrove: {Daily: 2_000_000_000 * Unit, Burst: 12_000_000 * Unit, Refill: 12 * time.Second},
	Brindle:  {Daily: 2_000_000_000 * Unit, Burst: 5_000_000 * Unit, Refill: 5 * time.Second},
}

// Reserve is the part of a daily or burst cap that only lane 0 may use, as in Caps.sol.
func Reserve[T ~uint64](limit T) T { return limit / 10 }

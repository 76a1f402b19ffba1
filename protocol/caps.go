package protocol

import (
	"fmt"
	"time"
)

// CapLimits are the most value that an inbox consumes: Daily in any 24 hours, and at any moment what is in a token
// bucket that holds Burst and takes Refill to fill.
type CapLimits struct {
	Daily, Burst Amount
	Refill       time.Duration
}

// DescribeExposure says what a quorum of signers can take in a day under both ledgers' caps. Neither ledger sees what the other has paid.
func DescribeExposure(ashgrove, brindle CapLimits) string {
	return fmt.Sprintf("Unless the bridge is paused, a quorum of stolen signer keys can take %s dollars in a day: %s on the home ledger and %s on the destination.",
		ashgrove.Daily+brindle.Daily, ashgrove.Daily, brindle.Daily)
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

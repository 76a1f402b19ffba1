package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Bounds that keep a mistyped file from exhausting memory or overflowing a sum.
const (
	maxUsers      = 100_000_000
	maxTransfers  = 100_000_000
	maxWholeUnits = 1_000_000_000_000
	maxRefill     = 365 * 24 * time.Hour
)

// minGas leaves room in a transaction for a small delivery.
const minGas = 2_000_000

// keyError is a complaint about one key, named by its path: "fault[2].depth".
type keyError struct{ path, problem string }

func (e *keyError) Error() string { return e.path + ": " + e.problem }

func badKey(path, format string, args ...any) *keyError {
	return &keyError{path, fmt.Sprintf(format, args...)}
}

func (e *keyError) within(format string, args ...any) *keyError {
	return &keyError{fmt.Sprintf(format, args...) + "." + e.path, e.problem}
}

// Validate reports the first key that a run could not honour.
func (s *Scenario) Validate() error {
	if s.Duration.Duration <= 0 {
		return badKey("duration", "is missing or zero: say how long traffic lasts, such as \"5m\"")
	}
	if s.Dollar != "" && s.Dollar != USDC {
		return badKey("dollar", "must be %q, or left out for the stand-in", USDC)
	}
	if err := s.Caps.validate(); err != nil {
		return err.within("caps")
	}
	if err := s.Providers.validate(); err != nil {
		return err.within("providers")
	}
	if err := s.Users.validate(); err != nil {
		return err.within("users")
	}
	if err := s.Gateway.validate(); err != nil {
		return err.within("gateway")
	}
	if err := s.Fillers.validate(); err != nil {
		return err.within("fillers")
	}
	if err := s.validateRoutes(); err != nil {
		return err
	}
	transfers, began := 0.0, map[string]time.Duration{}
	for i, phase := range s.Traffic {
		if err := cmp.Or(s.checkRoute("route", phase.routeName()), s.validateOnward(phase), phase.validate(), phase.validateVia()); err != nil {
			return err.within("traffic[%d]", i)
		}
		if (phase.BatchDeposits || phase.BatchBurns) && s.Users.Apps == 0 {
			return badKey("apps", "must be 1 or more, because traffic[%d] is sent in batches", i).within("users")
		}
		if phase.InstantShare > 0 && s.Gateway.Float == 0 {
			return badKey("instant_share", "needs a float under [gateway] to be paid from").within("traffic[%d]", i)
		}
		if before, found := began[phase.routeName()]; found && phase.At.Duration <= before {
			return badKey("at", "must be later than its route's phase before it").within("traffic[%d]", i)
		}
		began[phase.routeName()] = phase.At.Duration
		if phase.Flood > 0 && s.Gateway.Accounts < 2 {
			return badKey("gateway.accounts", "must be at least 2 for a flood")
		}
		transfers += (phase.Deposits + phase.Flood + phase.Burns + phase.Onward) * max(0, s.phaseEnd(i)-phase.At.Duration).Seconds()
	}
	if transfers > maxTransfers {
		return badKey("duration", "the traffic comes to %.0f transfers, and a run holds at most %d", transfers, maxTransfers)
	}
	for i, fault := range s.Faults {
		if err := fault.validate(s); err != nil {
			return err.within("fault[%d]", i)
		}
		if s.HasKMS() && (fault.Do == Lie || fault.Do == Rotate) {
			return badKey("do", "%s needs keys in files: remove it or [kms]", fault.Do).within("fault[%d]", i)
		}
	}
	return nil
}

// A transaction must hold an app's largest batch, and a node relays none above 1 MiB.
const minTxKiB, maxTxKiB = 64, 1024

// maxReorgDepth is as many states as a ledger's nodes are sure to keep.
const maxReorgDepth = 128

func (l ChainSettings) validate() *keyError {
	switch {
	case l.BlockTime.Duration <= 0:
		return badKey("block_time", "must be above zero")
	case len(l.ReorgDepth) != 2 || l.ReorgDepth[0] < 1 || l.ReorgDepth[0] > l.ReorgDepth[1]:
		return badKey("reorg_depth", "must be [least, most], starting at 1 or more")
	case l.ReorgDepth[1] > maxReorgDepth:
		return badKey("reorg_depth", "must be at most %d", maxReorgDepth)
	case len(l.Confirmations) != len(LaneLimits) || l.Confirmations[0] < 1 || !slices.IsSorted(l.Confirmations):
		return badKey("confirmations", "must be three depths, one a lane, that start at 1 or more and never fall")
	case l.GasLimit != 0 && l.GasLimit < minGas:
		return badKey("gas_limit", "must be at least %d", minGas)
	case l.MaxTxGas != 0 && l.MaxTxGas < minGas:
		return badKey("max_tx_gas", "must be at least %d", minGas)
	case l.MaxTxKiB != 0 && (l.MaxTxKiB < minTxKiB || l.MaxTxKiB > maxTxKiB):
		return badKey("max_tx_kib", "must be from %d to %d", minTxKiB, maxTxKiB)
	case l.Fork != "" && l.Fork != Osaka && l.Fork != Amsterdam:
		return badKey("fork", "must be %q or %q", Osaka, Amsterdam)
	case l.ForkAt.Duration != 0 && l.Fork != Amsterdam:
		return badKey("fork_at", "needs fork = %q, since a ledger begins with Osaka's rules", Amsterdam)
	case l.Fork == Amsterdam && l.MaxTxGas != 0 && l.MaxTxGas != EthereumTxGas:
		return badKey("max_tx_gas", "must be %d or left out, because Amsterdam's rules fix a transaction's execution gas at that", EthereumTxGas)
	}
	return nil
}

func (c Caps) validate() *keyError {
	keys := []string{"daily_mint", "daily_payout", "burst"}
	for i, limit := range []uint64{c.DailyMint, c.DailyPayout, c.Burst} {
		if limit > maxWholeUnits {
			return badKey(keys[i], "must be at most %d", uint64(maxWholeUnits))
		}
	}
	if refill := c.BurstRefill.Duration; refill%time.Second != 0 || refill > maxRefill {
		return badKey("burst_refill", "must be whole seconds, and at most a year")
	}
	return nil
}

func (p Providers) validate() *keyError {
	keys := []string{"max_reply_mib", "max_logs", "fee_cap"}
	for i, limit := range []float64{p.MaxReplyMiB, float64(p.MaxLogs), p.FeeCap} {
		if !(limit >= 0 && limit <= maxWholeUnits) {
			return badKey(keys[i], "must be above zero, or left out")
		}
	}
	return nil
}

func (u Users) validate() *keyError {
	switch {
	case u.Count < 1 || u.Count > maxUsers:
		return badKey("count", "must be from 1 to %d", maxUsers)
	case u.Hot < 0 || u.Hot > u.Count:
		return badKey("hot", "must be from 0 to count")
	case u.Apps < 0 || u.Apps > maxUsers:
		return badKey("apps", "must be from 0 to %d", maxUsers)
	case u.Partners < 0 || u.Partners > maxUsers:
		return badKey("partners", "must be from 0 to %d", maxUsers)
	case u.BlockedPartners < 0 || u.BlockedPartners > min(u.Partners, refusedCount):
		return badKey("blocked_partners", "must be from 0 to partners, and at most %d", refusedCount)
	case u.IdleSupply > maxWholeUnits:
		return badKey("idle_supply", "must be at most %d", uint64(maxWholeUnits))
	}
	return checkShare("hot_share", u.HotShare)
}

func (p Phase) validate() *keyError {
	keys := []string{"deposits", "burns"}
	for i, rate := range []float64{p.Deposits, p.Burns} {
		if !(rate >= 0 && rate <= maxTransfers) {
			return badKey(keys[i], "must be a rate a second, 0 or more")
		}
	}
	total := 0.0
	for _, band := range p.Amounts {
		if largest := LaneLimits[len(LaneLimits)-1]; band.Min < 1 || band.Min > band.Max || band.Max > largest {
			return badKey("amounts", "a band needs 1 <= min <= max <= %d, but has min %d and max %d", largest, band.Min, band.Max)
		}
		if err := checkShare("amounts", band.Share); err != nil {
			return err
		}
		total += band.Share
	}
	// Thirds written as 0.33 should do.
	if p.Deposits+p.Flood+p.Burns+p.Onward > 0 && math.Abs(total-1) > 0.02 {
		return badKey("amounts", "the shares add up to %g, not 1", total)
	}
	return cmp.Or(checkShare("stuck_share", p.StuckShare), checkShare("blocked_share", p.BlockedShare), checkShare("new_share", p.NewShare),
		checkShare("fast_share", p.FastShare))
}

func checkShare(key string, share float64) *keyError {
	if !(share >= 0 && share <= 1) {
		return badKey(key, "a share must be from 0 to 1, not %g", share)
	}
	return nil
}

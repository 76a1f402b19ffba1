package doctor

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

// checkForwarder compares the routes to which a Forwarder sends onward transfers with those of the network file.
func (r *Report) checkForwarder(ctx context.Context, vault *ledgerView, network protocol.Network) {
	const subject = "onward"
	if vault.Forwarder == (common.Address{}) || len(network) == 1 {
		return
	}
	before := len(*r)
	for _, other := range network {
		if other.Ashgrove.Inbox == vault.Inbox {
			continue
		}
		switch inbox, err := vault.RouteTo(ctx, vault.head.Hash, other.Brindle.ChainID); {
		case r.fault(subject, err, "run this again"):
			return
		case inbox == common.Address{}:
			r.add(Warning, subject, "unless that is meant, have the admin run `trestle admin connect`",
				"its Forwarder has no way to the route %q, so transfers there come back after an hour", other.Name)
		case inbox != other.Ashgrove.Inbox:
			r.add(Fault, subject, "compare the network file with another operator's; if it is right, have the bridge paused",
				"its Forwarder sends transfers for the route %q to the Inbox %s, and the network file has %s", other.Name, inbox, other.Ashgrove.Inbox)
		}
	}
	if len(*r) == before {
		r.fine(subject, "its Forwarder reaches every other route")
	}
}

// checkCarrier checks a coordinator's [onward.key] against one route, whose own key is that of deliverer.
func (r *Report) checkCarrier(ctx context.Context, vault *ledgerView, config coordinator.Config, carrier *common.Address, deliverer common.Address) {
	const subject, fix = "onward.key", "name a key of its own in [onward.key], and make it with `trestle keys new --onward`"
	switch isOneOfMany := len(config.Routes) > 1 || len(config.Routes) == 1 && config.Brindle.IsSet(); {
	case vault.Forwarder == common.Address{}:
	case config.Onward.Key == keys.Config{} && isOneOfMany:
		r.add(Fault, subject, fix, "a coordinator of several routes needs a key for their onward transfers")
	case carrier == nil:
	case *carrier == deliverer:
		r.add(Fault, subject, fix, "it is also this route's key")
	default:
		r.checkBalance(ctx, vault, subject, *carrier, vault.spending.gas)
		if fee := slices.Max(vault.status.Terms.FeesGwei[:]); fee > config.Onward.MaxVaultFeeGwei {
			r.add(Warning, subject, "raise max_vault_fee_gwei, if you are willing to pay that for each",
				"this route's Vault charges up to %d gwei, so this coordinator does not carry larger onward transfers on to it", fee)
		}
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

func TestFiguresAreWithinTheLimitsAndCommitted(t *testing.T) {
	got, err := setting{}.measure(true)
	must.NoError(t, err)
	var old figures
	must.NoError(t, json.Unmarshal(version1JSON, &old))
	limits := figures{
		"deposit": 95_000, "deposit_plain": old["deposit_plain"] * 103 / 100, "deposit_numbered": got["deposit_plain"] + 11_000, "deposit_batched_text": 26_000,
		"burn": 85_000, "burn_plain": 58_000, "burn_numbered": got["burn_plain"] + 11_000, "burn_batched_text": 26_000,
		"mint_new": 29_500, "mint_existing": 12_200, "release_new": 29_500, "release_existing": 12_200,
	}
	for _, target := range targets {
		limits[target.keys[0]] = target.most
	}
	for key, limit := range limits {
		if got[key] == 0 || got[key] > limit {
			t.Errorf("%s costs %d gas, and its limit is %d", key, got[key], limit)
		}
	}
	if !slices.Equal(slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(old))) {
		t.Error("version1.json has other steps than are measured")
	}

	var committed figures
	if readJSON(t, "gas.json", &committed); !maps.Equal(got, committed) {
		t.Errorf("gas.json is stale: run 'make bindings'\nmeasured  %+v\ncommitted %+v", got, committed)
	}
}

func TestNoTransferIsOverThreePercentDearerThanAt47ddc915(t *testing.T) {
	var before, now figures
	readJSON(t, "47ddc915.json", &before)
	readJSON(t, "gas.json", &now)
	for key, gas := range before {
		if now[key] == 0 || 100*now[key] > 103*gas {
			t.Errorf("%s costs %d gas, and cost %d", key, now[key], gas)
		}
	}
}

func TestTheMixIsWithinItsTargetsAndCommitted(t *testing.T) {
	t.Parallel()
	got, err := measureMixes(thirdparty.ForTest(t))
	must.NoError(t, err)
	for _, row := range mixSteps {
		if gas := got[setting{}.String()].sum(row.step); row.target != 0 && gas > row.target {
			t.Errorf("%s costs %d gas, and its target is %d", row.name, gas, row.target)
		}
	}
	var committed map[string]figures
	if readJSON(t, "mix.json", &committed); !maps.EqualFunc(got, committed, maps.Equal) {
		t.Errorf("mix.json is stale: run 'make bindings'\nmeasured  %+v\ncommitted %+v", got, committed)
	}
}

func readJSON(t *testing.T, file string, into any) {
	text, err := os.ReadFile(file)
	must.NoError(t, err)
	must.NoError(t, json.Unmarshal(text, into))
}

// A delivery must carry every entry up to its checkpoint, and one that consumes only some pays for the rest again later.
// Each case is an end's first delivery, when every slot is empty, and carries all five signatures.
func TestTheCostliestCheckpointFitsOneTransaction(t *testing.T) {
	usdc := thirdparty.ForTest(t)
	for _, c := range []struct {
		name    string
		inbound protocol.Direction
		size    int
		refused bool
	}{
		{"mints to new holders", protocol.Deposits, protocol.DefaultDepositCheckpointSize, false},
		{"skips", protocol.Deposits, protocol.DefaultDepositCheckpointSize, true},
		{"payouts to new holders", protocol.Payouts, protocol.DefaultPayoutCheckpointSize, false},
		{"debts to new creditors", protocol.Payouts, protocol.DefaultPayoutCheckpointSize, true},
	} {
		for _, s := range append(settings(usdc), tokenSettings(usdc)[1:]...) {
			t.Run(fmt.Sprint(s, ", ", c.name), func(t *testing.T) {
				t.Parallel()
				e := s.newEnd(c.inbound)
				entries := e.entries(c.size)
				last := entries[c.size-1]
				if c.refused {
					last.Amount = 0
					for _, entry := range entries {
						e.refuse(entry.Recipient)
					}
				}

				used := e.deliver(entries, signers)
				if got := e.balance(last.Recipient); e.err != nil || got != last.Amount {
					t.Fatalf("the last recipient holds %s, want %s; error: %v", got, last.Amount, e.err)
				}
				t.Logf("%d entries took %d of %d gas", c.size, used, e.txGas)
			})
		}
	}
}

// Under Amsterdam, a transaction with less than params.MaxTxGas pays for new state out of the gas that the token is
// given. If that gas were too little, a submitter could turn the payouts of new holders into debts.
func TestThePayoutGasCoversANewHolderUnderAmsterdam(t *testing.T) {
	e := setting{amsterdam: true, usdc: thirdparty.ForTest(t)}.newEnd(protocol.Payouts)
	e.txGas = 5_000_000
	entries := e.entries(1)
	used := e.deliver(entries, threshold)
	if got := e.balance(entries[0].Recipient); e.err != nil || got != entries[0].Amount || used < 500_000 {
		t.Fatalf("the recipient holds %s after a delivery of %d gas; error: %v", got, used, e.err)
	}
}

// A payout gas of 100,000 is ample under Osaka. Under Amsterdam it covers a new holder only with state gas.
func TestNoChoiceOfGasTurnsAPayoutIntoADebt(t *testing.T) {
	for _, s := range []setting{{amsterdam: true}, {amsterdam: true, usdc: thirdparty.ForTest(t)}} {
		e := s.newEnd(protocol.Payouts)
		e.timelocked(e.Custodian, bridge.Escrow.PackSetPayoutRules(bindings.IEscrowPayoutRules{Gas: 100_000, Probe: true}))
		entries := e.entries(2 * protocol.Lanes)
		refused := entries[0].Recipient
		e.refuse(refused)
		must.NoError(t, e.err)

		// The state gas runs out at each point of the delivery in turn.
		var reverted, delivered int
		for stateGas := uint64(0); stateGas < 4_000_000; stateGas += 50_000 {
			attempt := *e
			attempt.Chain, attempt.txGas = e.Clone(new(time.Unix(1_800_000_000, 0))), params.MaxTxGas+stateGas
			if attempt.deliver(entries, threshold); attempt.err != nil {
				if reverted++; !strings.Contains(bridge.Explain(attempt.err).Error(), "PayoutNeedsStateGas") {
					t.Fatalf("%s, with %d of state gas: %v", s, stateGas, bridge.Explain(attempt.err))
				}
				continue
			}
			delivered++
			for _, entry := range entries[1:] {
				attempt.expect(entry.Recipient, entry.Amount)
			}
			if attempt.err != nil {
				t.Fatalf("%s, with %d of state gas: %v", s, stateGas, attempt.err)
			}
		}
		if reverted == 0 || delivered == 0 {
			t.Errorf("%s: %d attempts reverted and %d delivered", s, reverted, delivered)
		}
	}
}

func TestNoChoiceOfGasTurnsAMintIntoARefund(t *testing.T) {
	for _, s := range []setting{{amsterdam: true}, tokenSettings(thirdparty.ForTest(t))[2]} {
		e := s.newEnd(protocol.Deposits)
		must.NoError(t, e.err)
		entries, delivered := e.entries(protocol.Lanes), false
		for gas := uint64(200_000); !delivered && gas < 4_000_000; gas += 10_000 {
			attempt := *e
			attempt.Chain, attempt.txGas = e.Clone(new(time.Unix(1_800_000_000, 0))), gas
			attempt.deliver(entries, threshold)
			if delivered = attempt.err == nil; delivered {
				for _, entry := range entries {
					attempt.expect(entry.Recipient, entry.Amount)
				}
				must.NoError(t, attempt.err)
			}
		}
		if !delivered {
			t.Errorf("%s: no delivery succeeded", s)
		}
	}
}

// When a node will not simulate a large creation under Amsterdam, `trestle deploy` prices the whole input as stored code.
func TestTheContractsCanBeCreatedInOneTransaction(t *testing.T) {
	var roles []common.Address
	for i := range 19 + 3 {
		roles = append(roles, holder(i))
	}
	for _, s := range []setting{{}, {amsterdam: true}} {
		for _, side := range protocol.Sides {
			e := s.newEnd(side.Outbound().Reverse())
			config := evmtest.Settings(side, user, roles[:19], roles[19:]...)
			config.Threshold, config.Executors, config.Coordinators = 10, true, roles[:8]
			layout, both := bridge.Layout{Deployer: user, Nonce: e.Tip().State.GetNonce(user), Parts: config.Parts(side, protocol.End{})}, deployment
			both.Ashgrove, both.Brindle = layout.End(protocol.End{ChainID: ashgroveID, Token: deployment.Ashgrove.Token}), layout.End(protocol.End{ChainID: brindleID})
			for _, part := range layout.Parts {
				contract := config.Creation(part, layout, both.Leg(side.Outbound()))
				creation := evmtest.Creation(user, contract.Input())
				bound := uint64(len(creation.Data)) * params.CostPerStateByte
				if creation.Gas = e.txGas; s.amsterdam && bound > params.MaxTxGas {
					creation.Gas = bound
				}
				if err := e.Mine(creation); err != nil {
					t.Fatalf("%s: the %s, with %d gas: %v", s, contract.Name, creation.Gas, err)
				}
				t.Logf("%s: the %s took %d of %d gas", s, contract.Name, e.Tip().GasUsed, creation.Gas)
			}
		}
	}
}

// One Ashgrove block of lab/scenarios/app-peak.toml has 38 batches of 95 deposits, and 12 deliveries of 300 payouts to
// 20 partners. One transfer in 20 is in lane 1, and a batch has those last.
func TestAnAppsPeakFitsAQuarterOfAnEthereumBlock(t *testing.T) {
	e := setting{}.newEnd(protocol.Payouts)
	payouts, groups := e.entries(300), make([]bindings.Group, 2)
	for i := range payouts {
		lane := 0
		if payouts[i].Recipient, payouts[i].Amount = holder(i/3%20), remittance; i%20 == 10 {
			lane, payouts[i].Amount = 1, 10*remittance
		}
		if i < 95 {
			groups[lane].Payments = protocol.AppendPayment(groups[lane].Payments, holder(i), payouts[i].Amount)
		}
	}
	e.deliver([]protocol.Entry{{Kind: protocol.Burn, Recipient: user, Amount: 250_000 * protocol.Unit}}, threshold)
	var depositing, delivering uint64
	for round := range 2 { // The first round fills the slots that are only ever empty once.
		for lane, group := range groups {
			groups[lane].FirstRef = protocol.Series(text(lane).Bytes()).Ref(uint64(round * len(group.Payments) / protocol.PaymentSize))
		}
		depositing, delivering = e.call(e.Bridge, vaultABI.PackDepositMany(0, bindings.Batch{Groups: groups})), e.deliver(payouts, threshold)
	}
	must.NoError(t, e.err)
	block := 38*depositing + 12*delivering
	t.Logf("%d gas a deposit, %d a payout, and %d a block", depositing/95, delivering/300, block)
	if block > 15_000_000 {
		t.Error("that is more than 15,000,000")
	}
}

func TestTheTransactionLimitIsInForce(t *testing.T) {
	e := setting{}.newEnd(protocol.Deposits)
	e.deliver(e.entries(1_000), threshold)
	if !ethrpc.IsRevert(e.err) {
		t.Fatalf("1,000 mints to new holders should run out of gas, got %v", e.err)
	}
}

// The limit here is the mempool's 128 KB.
func TestTwoThousandEntriesFitOneTransaction(t *testing.T) {
	e := setting{}.newEnd(protocol.Deposits)
	e.Rules.OsakaTime, e.txGas = nil, 50_000_000 // Prague has no limit on a transaction's gas.
	entries := e.entries(2000)
	var total protocol.Amount
	for i := range entries {
		entries[i].Recipient = user
		total += entries[i].Amount
	}

	e.deliver(entries, signers)
	if got := e.balance(user); e.err != nil || got != total {
		t.Fatalf("minted %s of %s; error: %v", got, total, e.err)
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/thirdparty"
	"trestle.example/trestle/protocol"
)

func TestATransferWithoutAReferencePaysForNoMark(t *testing.T) {
	amount := big.NewInt(int64(100 * protocol.Unit))
	for _, c := range []struct {
		inbound protocol.Direction
		call    []byte
		limit   uint64
	}{
		{protocol.Payouts, vaultABI.PackDeposit(bindings.IVaultDeposit{Recipient: holder(0), Amount: amount}), 66_000},
		{protocol.Deposits, minterABI.PackBurn(bindings.IMinterBurn{ChainId: big.NewInt(ashgroveID), Recipient: holder(0), Amount: amount}), 58_000},
	} {
		gas, _, _, err := setting{}.measureEnd(c.inbound, func(common.Hash) []byte { return c.call })
		must.NoError(t, err)
		if gas > c.limit {
			t.Errorf("a transfer out of %s costs %d gas, over its limit of %d", c.inbound.Destination(), gas, c.limit)
		}
	}
}

func TestFiguresAreWithinTheLimitsAndCommitted(t *testing.T) {
	got, err := setting{}.measure()
	must.NoError(t, err)
	for _, c := range []struct {
		name       string
		gas, limit uint64
	}{
		{"deposit", got.Deposit, 102_000},
		{"burn", got.Burn, 94_000},
		{"mint_new", got.MintNew, 31_500},
		{"mint_existing", got.MintExisting, 14_000},
		{"release_new", got.ReleaseNew, 31_000},
		{"release_existing", got.ReleaseExisting, 13_000},
	} {
		if c.gas > c.limit {
			t.Errorf("%s costs %d gas, over its limit of %d", c.name, c.gas, c.limit)
		}
	}

	text, err := os.ReadFile("gas.json")
	must.NoError(t, err)
	var committed figures
	must.NoError(t, json.Unmarshal(text, &committed))
	if got != committed {
		t.Errorf("gas.json is stale: run 'make bindings'\nmeasured  %+v\ncommitted %+v", got, committed)
	}
}

func loadUSDC(t *testing.T) *thirdparty.Contracts {
	usdc, err := thirdparty.Load("../..")
	if err != nil && os.Getenv("TRESTLE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	}
	must.NoError(t, err)
	return usdc
}

// A checkpoint cannot be split, so one that fitted no transaction would stop its direction for good.
// Each case is an end's first delivery, when every slot is empty, and carries all five signatures.
func TestTheCostliestCheckpointFitsOneTransaction(t *testing.T) {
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
		for _, s := range settings(loadUSDC(t)) {
			t.Run(fmt.Sprint(s, ", ", c.name), func(t *testing.T) {
				t.Parallel()
				e := s.newEnd(c.inbound)
				entries := e.entries(c.size)
				last := entries[c.size-1]
				if c.refused {
					last.Amount = 0
					for _, entry := range entries {
						refuse(e, entry)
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
	e := setting{amsterdam: true, usdc: loadUSDC(t)}.newEnd(protocol.Payouts)
	e.txGas = 5_000_000
	entries := e.entries(1)
	used := e.deliver(entries, threshold)
	if got := e.balance(entries[0].Recipient); e.err != nil || got != entries[0].Amount || used < 500_000 {
		t.Fatalf("the recipient holds %s after a delivery of %d gas; error: %v", got, used, e.err)
	}
}

// When a node will not simulate a creation under Amsterdam, `trestle deploy` prices the whole input as stored code.
func TestTheContractsCanBeCreatedInOneTransaction(t *testing.T) {
	var roles []common.Address
	for i := range 19 + 3 {
		roles = append(roles, holder(i))
	}
	for _, s := range []setting{{}, {amsterdam: true}} {
		for _, side := range protocol.Sides {
			e := s.newEnd(side.Outbound().Reverse())
			config := evmtest.Settings(side, user, roles[:19], roles[19:]...)
			config.Threshold = 10
			creation := evmtest.Creation(user, config.CreationCode(deployment.Route(side.Outbound())))
			if creation.Gas = params.MaxTxGas; s.amsterdam {
				creation.Gas = uint64(len(creation.Data)) * params.CostPerStateByte
			}
			must.NoError(t, e.Mine(creation))
			t.Logf("%s: the %s took %d of %d gas", s, side.Contract(), e.Tip().GasUsed, creation.Gas)
		}
	}
}

// One Ashgrove block of lab/scenarios/app-peak.toml has 38 batches of 95 deposits, and 12 deliveries of 300 payouts to
// 20 partners. One transfer in 20 is in lane 1, and a batch has those last.
func TestAnAppsPeakFitsHalfOfAnEthereumBlock(t *testing.T) {
	e := setting{}.newEnd(protocol.Payouts)
	orders, payouts := make([]bindings.IVaultDeposit, 95), e.entries(300)
	for i := range payouts {
		payouts[i].Recipient, payouts[i].Amount = holder(i/3%20), 123_456_789
		if i%20 == 10 {
			payouts[i].Amount *= 10
		}
		if i < len(orders) {
			orders[i] = bindings.IVaultDeposit{Recipient: holder(i), Amount: big.NewInt(int64(payouts[i].Amount)), Ref: hashOf(fmt.Sprint(i))}
		}
	}
	slices.SortStableFunc(orders, func(a, b bindings.IVaultDeposit) int { return a.Amount.Cmp(b.Amount) })
	e.deliver([]protocol.Entry{{Kind: protocol.Burn, Recipient: user, Amount: 250_000 * protocol.Unit}}, threshold)
	var depositing, delivering uint64
	history := make([]byte, 32)
	for range 2 { // The first round fills the slots that are only ever empty once.
		depositing = e.call(e.Bridge, vaultABI.PackDepositMany(orders, crypto.Keccak256Hash(history, make([]byte, 32))))
		for _, order := range orders {
			history = append(history, order.Ref[:]...)
		}
		history, delivering = crypto.Keccak256(history), e.deliver(payouts, threshold)
	}
	must.NoError(t, e.err)
	block := 38*depositing + 12*delivering
	t.Logf("%d gas a deposit, %d a payout, and %d a block", depositing/95, delivering/300, block)
	if block > 30_000_000 {
		t.Error("that is more than 30,000,000")
	}
}

func TestTheTransactionLimitIsInForce(t *testing.T) {
	e := setting{}.newEnd(protocol.Deposits)
	e.deliver(e.entries(2*protocol.DefaultDepositCheckpointSize), threshold)
	if !ethrpc.IsRevert(e.err) {
		t.Fatalf("two checkpoints of mints to new holders should run out of gas, got %v", e.err)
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

func refuse(e *end, entry protocol.Entry) {
	if e.route.Direction == protocol.Deposits {
		e.call(e.Bridge, minterABI.PackSetRefused(entry.Recipient, true))
	} else {
		e.asIssuer(tokenABI.PackBlacklist(entry.Recipient))
	}
}

package main

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

func TestFiguresAreWithinTheLimitsAndCommitted(t *testing.T) {
	got, err := measure()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name       string
		gas, limit uint64
	}{
		{"deposit", got.Deposit, 68_000},
		{"burn", got.Burn, 55_000},
		{"mint_new", got.MintNew, 30_000},
		{"mint_existing", got.MintExisting, 13_000},
		{"release_new", got.ReleaseNew, 34_000},
		{"release_existing", got.ReleaseExisting, 17_000},
	} {
		if c.gas > c.limit {
			t.Errorf("%s costs %d gas, over its limit of %d", c.name, c.gas, c.limit)
		}
	}

	text, err := os.ReadFile("gas.json")
	if err != nil {
		t.Fatal(err)
	}
	var committed figures
	if err := json.Unmarshal(text, &committed); err != nil {
		t.Fatal(err)
	}
	if got != committed {
		t.Errorf("gas.json is stale: run 'make bindings'\nmeasured  %+v\ncommitted %+v", got, committed)
	}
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
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			e := newEnd(c.inbound, osaka)
			defer e.close()
			entries := e.entries(c.size)
			last := entries[c.size-1]
			if c.refused {
				last.Amount = 0
				for _, entry := range entries {
					refuse(e, entry)
				}
			}

			used := e.deliver(entries, signers).GasUsed
			if got := e.balance(last.Recipient); e.err != nil || got != last.Amount {
				t.Fatalf("the last recipient holds %s, want %s; error: %v", got, last.Amount, e.err)
			}
			t.Logf("%d entries took %d of %d gas", c.size, used, params.MaxTxGas)
		})
	}
}

func TestTheTransactionLimitIsInForce(t *testing.T) {
	e := newEnd(protocol.Deposits, osaka)
	defer e.close()
	e.deliver(e.entries(2*protocol.DefaultDepositCheckpointSize), threshold)
	if !errors.Is(e.err, errFailed) {
		t.Fatalf("two checkpoints of mints to new holders should run out of gas, got %v", e.err)
	}
}

// The transaction goes through go-ethereum's pool, which takes at most 128 KB.
func TestTwoThousandEntriesFitOneTransaction(t *testing.T) {
	e := newEnd(protocol.Deposits, prague)
	defer e.close()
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
		e.call(e.bridge, minterABI.PackSetRefused(entry.Recipient, true))
	} else {
		e.call(e.token, tokenABI.PackBlacklist(entry.Recipient))
	}
}

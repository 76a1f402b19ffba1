// Package audit checks P1 to P3 from the two ledgers alone. It asks no bridge service, and trusts the nodes
// only for the contracts' state: every log is folded and compared with that.
//
// Read gathers a Snapshot, package repair matches it, and Judge words the result.
package audit

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

var errReorged = errors.New("a reorg replaced the block being audited")

// Ledgers are the two ends of a bridge.
type Ledgers struct{ Ashgrove, Brindle chain.Bridge }

// Source returns the end whose outbox a direction reads.
func (l Ledgers) Source(direction protocol.Direction) chain.Bridge {
	if direction == protocol.Deposits {
		return l.Ashgrove
	}
	return l.Brindle
}

// Snapshot is a bridge's whole record, up to one block of each ledger.
type Snapshot struct {
	repair.History
	Ashgrove, Brindle End
}

// End is what a Snapshot knows of one ledger, beside the transfers.
type End struct {
	Name   string
	Head   chain.Header
	Rules  chain.Rules
	Status chain.Status
	// PausedAt is the block in which the present pause began.
	PausedAt uint64
	// Unexplained is by how much, in each block, the token's own events and the bridge's disagree about
	// the Vault's balance or the backed supply.
	Unexplained map[uint64]int64
}

// Destination returns the end whose inbox a direction feeds.
func (s *Snapshot) Destination(direction protocol.Direction) *End {
	if direction == protocol.Deposits {
		return &s.Brindle
	}
	return &s.Ashgrove
}

// Heights picks the last block of each ledger to read. Nil means the newest.
type Heights struct{ Ashgrove, Brindle *uint64 }

// Read reads both ledgers, from the bridge's deployment on.
func Read(ctx context.Context, ledgers Ledgers, upTo Heights) (snapshot *Snapshot, err error) {
	const attempts = 5
	for range attempts {
		if snapshot, err = readOnce(ctx, ledgers, upTo); !errors.Is(err, errReorged) {
			break
		}
	}
	return snapshot, err
}

func readOnce(ctx context.Context, ledgers Ledgers, upTo Heights) (*Snapshot, error) {
	s, err := chooseCut(ctx, ledgers, upTo)
	if err != nil {
		return nil, err
	}
	// State first: a node that is no archive forgets it while the logs are being read.
	if err := s.readState(ctx, ledgers); err != nil {
		return nil, err
	}

	deployment := protocol.Deployment{Ashgrove: ledgers.Ashgrove.End, Brindle: ledgers.Brindle.End}
	for _, direction := range protocol.Directions {
		for lane, origin := range deployment.Route(direction).Origin() {
			s.Flow(direction).Lanes[lane].Seed = origin.Hash
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, outbound := range protocol.Directions {
		replay := newReplay(s, ledgers.Source(outbound), outbound)
		group.Go(func() error {
			if err := replay.run(ctx); err != nil {
				return fmt.Errorf("%s: %w", replay.end.Name, err)
			}
			return nil
		})
	}
	return s, group.Wait()
}

func (s *Snapshot) readState(ctx context.Context, ledgers Ledgers) error {
	var failures []error
	amount := func(on chain.Bridge, end *End, contract common.Address, input []byte) protocol.Amount {
		value, err := chain.View(ctx, on.Ledger, contract, end.Head.Hash, input, token.UnpackTotalSupply)
		if err == nil && !value.IsInt64() {
			err = fmt.Errorf("%s reports %s, which is more than any sum of dollars", contract, value)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", end.Name, err))
			return 0
		}
		return protocol.Amount(value.Uint64())
	}
	vault, minter := ledgers.Ashgrove, ledgers.Brindle
	s.Balance = amount(vault, &s.Ashgrove, vault.Token, token.PackBalanceOf(vault.Bridge))
	s.Owed = amount(vault, &s.Ashgrove, vault.Bridge, chain.Endpoint.PackTotalOwed())
	s.Supply = amount(minter, &s.Brindle, minter.Token, token.PackTotalSupply())
	return errors.Join(failures...)
}

// token speaks ERC-20, for either token.
var token = bindings.NewBackedToken()

// run replays one ledger's logs, and holds the result against the contract's state.
func (r *replay) run(ctx context.Context) error {
	err := r.readLogs(ctx)
	if err == nil {
		err = errors.Join(r.verify(), r.dateRepairs(ctx))
	}
	// Logs are asked for by number, so they are those of Head only if it is still on the chain.
	if now, askErr := r.bridge.Ledger.HeaderByNumber(ctx, r.end.Head.Number); askErr != nil {
		return errors.Join(err, askErr)
	} else if now.Hash != r.end.Head.Hash {
		return errReorged
	}
	return err
}

func (r *replay) dateRepairs(ctx context.Context) error {
	for i := range r.in.Repairs {
		applied := &r.in.Repairs[i]
		header, err := r.bridge.Ledger.HeaderByNumber(ctx, applied.Block)
		applied.Time = header.Time
		if block, resumed := r.resumes[i]; resumed && err == nil {
			header, err = r.bridge.Ledger.HeaderByNumber(ctx, block)
			applied.ResumedAt = header.Time
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) readLogs(ctx context.Context) error {
	from, to := r.bridge.DeployedAt, r.end.Head.Number
	own := ethereum.FilterQuery{Addresses: []common.Address{r.bridge.Bridge}}
	for page, err := range chain.Pages(ctx, r.bridge.Ledger, own, from, to) {
		if err != nil {
			return err
		}
		for i := range page.Logs {
			if err := r.apply(&page.Logs[i]); err != nil {
				return fmt.Errorf("block %d: %w", page.Logs[i].BlockNumber, err)
			}
		}
	}

	// The Vault's balance rises with what it is sent. The supply rises with what the zero address sends.
	holder, gain := common.BytesToHash(r.bridge.Bridge[:]), int64(1)
	if r.outbound == protocol.Payouts {
		holder, gain = common.Hash{}, -1
	}
	transfer := token.GetABI().Events[bindings.BackedTokenTransferEventName].ID
	for sign, topics := range map[int64][][]common.Hash{gain: {{transfer}, nil, {holder}}, -gain: {{transfer}, {holder}}} {
		query := ethereum.FilterQuery{Addresses: []common.Address{r.bridge.Token}, Topics: topics}
		for page, err := range chain.Pages(ctx, r.bridge.Ledger, query, from, to) {
			if err != nil {
				return err
			}
			for _, log := range page.Logs {
				r.account(log.BlockNumber, sign*new(big.Int).SetBytes(log.Data).Int64())
			}
		}
	}
	return nil
}

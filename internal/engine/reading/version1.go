package reading

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// batchesByOwner remembers what each sender has paid in batches through version 1.
type batchesByOwner = Memo[common.Address, version1.Batches]

// addOldBatches settles the texts whose owners may have sent batches through version 1. The contract cannot see into those,
// so it calls a text cancelled even if one of them has paid it.
//
// SECURITY: one hash in a call lets all of its texts through. So each is checked, whatever a node has said of its state.
func (v *View) addOldBatches(ctx context.Context, claims []Claim) error {
	texts, hashes := map[common.Address][]*Claim{}, map[common.Address]common.Hash{}
	for i, one := range claims {
		if one.IsText() {
			texts[one.Owner], hashes[one.Owner] = append(texts[one.Owner], &claims[i]), cmp.Or(hashes[one.Owner], one.batches)
		}
	}
	state, err := v.State(ctx)
	// SECURITY: the hash does not cover recipients and amounts. So neither one node's word is kept, nor what a reorg may replace.
	isSettled := !v.IsAlone && state.InPhase() != bridge.Waiting
	for owner, hash := range hashes {
		if err == nil && hash != (common.Hash{}) {
			err = v.searchOldBatches(ctx, owner, hash, texts[owner], isSettled)
		}
	}
	return err
}

// searchOldBatches reads an owner's batches if no earlier call has. Their file is only a cache, so its errors are ignored.
func (v *View) searchOldBatches(ctx context.Context, owner common.Address, hash common.Hash, texts []*Claim, isSettled bool) error {
	kept, folder := &v.oldBatches, v.CacheDir
	if !isSettled {
		kept, folder = &v.hearsayBatches, ""
	}
	path := filepath.Join(folder, fmt.Sprintf("batches-%d-%x-%x", v.ChainID, v.Version1, owner))
	return kept.with(ctx, owner, func(entry *memoEntry[version1.Batches]) error {
		batches := &entry.value
		if !entry.isKnown && folder != "" {
			stored, _ := os.ReadFile(path)
			_, entry.isKnown = batches.UnmarshalBinary(stored), true
		}
		hasGrown, err := batches.Read(ctx, v.Bridge, v.Head.Hash, owner, hash)
		if hasGrown && folder != "" {
			stored, _ := batches.MarshalBinary()
			_ = fsutil.Replace(path, stored, 0o600)
		}
		if err != nil {
			return err
		}
		for _, one := range texts {
			one.batches = hash
			if sent, found := batches.Find(one.Hash); found && (one.State != Paid || sent.Block < one.searchFrom) {
				one.State, one.Payment = Paid, oldPayment(sent, sent.Payments[0])
			}
		}
		return nil
	})
}

func (v *View) readOldSingles(ctx context.Context, p page, into logged) error {
	found, err := version1.SentIn(ctx, v.Bridge, v.Head.Hash, p.owner, p.last)
	for _, sent := range slices.Backward(found) { // Version 1 let a later batch use a reference again.
		for _, payment := range sent.Payments {
			into.payments[OwnRef{p.owner, payment.Ref}] = loggedPayment{payment: oldPayment(sent, payment)}
		}
	}
	return err
}

func oldPayment(sent version1.Sent, payment version1.Payment) *Payment {
	return &Payment{To: payment.To, Amount: payment.Amount, Tx: sent.Tx, Block: sent.Block, OtherBridge: sent.End}
}

// OldBatchesOf returns the hash that a call must name to use one owner's claims.
func OldBatchesOf(found []Claim) (batches common.Hash) {
	for _, one := range found {
		batches = cmp.Or(batches, one.batches)
	}
	return batches
}

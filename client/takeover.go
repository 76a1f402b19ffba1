package client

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

// addOldBatches settles the texts whose owners may have sent batches through version 1. The contract cannot see into those,
// so it calls a text cancelled even if one of them has paid it.
//
// SECURITY: one hash in a call lets all of its texts through. So each is checked, whatever a node has said of its state.
func (v *view) addOldBatches(ctx context.Context, claims []claim) error {
	texts, hashes := map[common.Address][]*claim{}, map[common.Address]common.Hash{}
	for i, one := range claims {
		if one.isText() {
			texts[one.owner], hashes[one.owner] = append(texts[one.owner], &claims[i]), cmp.Or(hashes[one.owner], one.batches)
		}
	}
	state, err := v.state(ctx)
	// SECURITY: the hash does not cover recipients and amounts. So neither one node's word is kept, nor what a reorg may replace.
	isSettled := !v.isAlone && state.InPhase() != bridge.Waiting
	for owner, hash := range hashes {
		if err == nil && hash != (common.Hash{}) {
			err = v.searchOldBatches(ctx, owner, hash, texts[owner], isSettled)
		}
	}
	return err
}

// searchOldBatches reads an owner's batches if no earlier call has. Their file is only a cache, so its errors are ignored.
func (v *view) searchOldBatches(ctx context.Context, owner common.Address, hash common.Hash, texts []*claim, isSettled bool) error {
	kept, folder := &v.oldBatches, v.cacheDir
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
		hasGrown, err := batches.Read(ctx, v.Bridge, v.head.Hash, owner, hash)
		if hasGrown && folder != "" {
			stored, _ := batches.MarshalBinary()
			_ = fsutil.Replace(path, stored, 0o600)
		}
		if err != nil {
			return err
		}
		for _, one := range texts {
			one.batches = hash
			if sent, found := batches.Find(one.ref); found && (one.State != Paid || sent.Block < one.searchFrom) {
				one.State, one.Payment = Paid, oldPayment(sent, sent.Payments[0])
			}
		}
		return nil
	})
}

func (v *view) readOldSingles(ctx context.Context, p page, into logged) error {
	found, err := version1.SentIn(ctx, v.Bridge, v.head.Hash, p.owner, p.last)
	for _, sent := range slices.Backward(found) { // Version 1 let a later batch use a reference again.
		for _, payment := range sent.Payments {
			into.payments[ownRef{p.owner, payment.Ref}] = loggedPayment{payment: oldPayment(sent, payment)}
		}
	}
	return err
}

func oldPayment(sent version1.Sent, payment version1.Payment) *Payment {
	return &Payment{To: payment.To, Amount: payment.Amount, Tx: sent.Tx, Block: sent.Block, OtherBridge: sent.End}
}

// oldBatchesOf returns the hash that a call must name to use one owner's claims.
func oldBatchesOf(found []claim) (batches common.Hash) {
	for _, one := range found {
		batches = cmp.Or(batches, one.batches)
	}
	return batches
}

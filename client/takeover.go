package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/internal/version1"
	"trestle.example/trestle/protocol"
)

// addOldBatches settles the texts whose owners may have sent batches through version 1. The contract cannot see into those,
// so it calls a text cancelled even if one of them has paid it.
func (v *view) addOldBatches(ctx context.Context, claims []claim) error {
	texts := map[common.Address][]*claim{}
	for i, one := range claims {
		_, _, isNumbered := protocol.SplitRef(one.ref)
		if one.State == unrecorded || one.isUsed() && !isNumbered && v.Version1 != (common.Address{}) {
			texts[one.owner] = append(texts[one.owner], &claims[i])
		}
	}
	state, err := v.state(ctx)
	if err != nil || len(texts) == 0 {
		return err
	}
	owners := slices.Collect(maps.Keys(texts))
	questions := make([]bridge.Question, len(owners))
	for i, owner := range owners {
		questions[i] = bridge.Word(state.Contracts.References, references.PackOldBatches(owner))
	}
	hashes, err := v.words(ctx, questions...)
	for i := 0; err == nil && i < len(owners); i++ {
		if hashes[i] != (common.Hash{}) {
			err = v.searchOldBatches(ctx, owners[i], hashes[i], texts[owners[i]])
		}
	}
	return err
}

// searchOldBatches reads an owner's batches if no earlier call has. Their file is only a cache, so its errors are ignored.
func (v *view) searchOldBatches(ctx context.Context, owner common.Address, hash common.Hash, texts []*claim) error {
	kept, folder := &v.oldBatches, v.cacheDir
	if v.isAlone { // SECURITY: the hash does not cover recipients and amounts, so one node's word is not kept.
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
			} else if one.State == unrecorded {
				one.State = Unused
			}
		}
		return nil
	})
}

func (v *view) readOldSingles(ctx context.Context, p page, into logged) error {
	found, err := version1.SentIn(ctx, v.Bridge, v.head.Hash, p.owner, p.last)
	for _, sent := range slices.Backward(found) { // Version 1 let a later batch use a reference again.
		for _, payment := range sent.Payments {
			into.payments[ownRef{p.owner, payment.Ref}] = oldPayment(sent, payment)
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

package api

import (
	"context"
	"math/big"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

type instantRequest struct {
	Sender string `query:"sender" pattern:"^0x[0-9a-fA-F]{40}$" required:"true"`
	Refs   string `query:"refs" pattern:"^0x[0-9a-fA-F]{64}(,0x[0-9a-fA-F]{64})*$" maxLength:"3349" required:"true" doc:"The hashes of up to 50 texts, joined by commas."`
	Since
}

// InstantPayments has those of a sender's texts that have paid on Brindle, without crossing the bridge.
type InstantPayments struct {
	Payments []InstantPayment `json:"payments" nullable:"false"`
	Filled   []DroppedFill    `json:"filled,omitempty" nullable:"false" doc:"The fast deposits that a filler paid and a reorg then dropped, if this replica saw them."`
	AsOf     AsOf             `json:"as_of"`
}

// InstantPayment is one of them.
type InstantPayment struct {
	Ref       common.Hash     `json:"ref"`
	Recipient common.Address  `json:"recipient"`
	Amount    protocol.Amount `json:"amount"`
	Tx        common.Hash     `json:"tx"`
	Final     bool            `json:"final" doc:"No reorg is expected to undo it."`
}

// DroppedFill is a fast deposit whose recipient has been paid, although its text is unused again.
type DroppedFill struct {
	Ref       common.Hash     `json:"ref"`
	Recipient common.Address  `json:"recipient"`
	Amount    protocol.Amount `json:"amount"`
	FeeBps    uint16          `json:"fee_bps" doc:"Only a deposit with this fee repays the filler. Any other pays the recipient again."`
}

func (s *server) instantPayments(ctx context.Context, request *instantRequest) (none InstantPayments, _ error) {
	var refs [][32]byte
	for hash := range strings.SplitSeq(request.Refs, ",") {
		ref := common.HexToHash(hash)
		if isNumbered(ref) || ref == (common.Hash{}) {
			return none, huma.Error422UnprocessableEntity(hash + " is not the hash of a text.")
		}
		refs = append(refs, ref)
	}
	tips, err := s.freshTips()
	if err != nil {
		return none, err
	}
	sender := common.HexToAddress(request.Sender)
	found, err := s.findInstant(ctx, tips, sender, refs)
	if err == nil {
		found.Filled, err = s.findDroppedFills(ctx, sender, refs)
	}
	return found, err
}

func (s *server) findDroppedFills(ctx context.Context, sender common.Address, refs [][32]byte) (fills []DroppedFill, _ error) {
	const attemptsPerText = 100
	err := s.read(ctx, func(snapshot *index.Snapshot) error {
		fills = nil
		for _, ref := range refs {
			page, err := snapshot.List(index.Query{Filter: index.LabelledBy(ref, sender), SkipsVersion1: true}, index.Bookmark{}, attemptsPerText)
			if err != nil {
				return err
			}
			for _, t := range page.Transfers {
				if t.Fill != nil && t.Fill.Outcome == transfer.FillUnbacked {
					fills = append(fills, DroppedFill{ref, t.Recipient, t.Amount, t.Offer.FeeBps})
				}
			}
		}
		return nil
	})
	return fills, err
}

// findInstant asks the nodes, because the index has only transfers. The state names the block that paid a text, and only that
// block's logs tell an instant payment from a burn.
func (s *server) findInstant(ctx context.Context, tips index.Tips, sender common.Address, refs [][32]byte) (none InstantPayments, _ error) {
	if !s.limiter.charge(ctx, 1, 0) { // Like a quote, it goes before look-ups, since a payment waits for it.
		return none, noRoomForReference()
	}
	tip, end := tips[protocol.Brindle], s.contracts.Brindle
	nodes := s.nodesAt(protocol.Brindle, tip)
	record := tip.State.Contracts.References
	uses, err := bridge.View(ctx, nodes, record, tip.Hash, bridge.References.PackLookUp(sender, refs), bridge.References.UnpackLookUp)
	if err != nil || len(uses) != len(refs) {
		return none, s.nodesFailed(protocol.Brindle)
	}
	payments, logged := []InstantPayment{}, loggedTexts{}
	for i, use := range uses {
		if int(use.State) != slices.Index(referenceStates, "paid") || use.SearchFrom < max(end.DeployedAt, tip.HandedOverAt) { // Version 1 had none.
			continue
		}
		key, isFinal := paidText{sender, refs[i], use.SearchFrom}, tip.State.Finality().FinalAt(protocol.Lanes-1, use.SearchFrom) <= tip.Number
		if kept, isKept := s.paidTexts.Get(key); isKept {
			logged[key.ref] = kept
		} else if _, isRead := logged[key.ref]; !isRead {
			if !s.limiter.charge(ctx, 1+receiptCost+s.linkCost(protocol.Brindle), 0) {
				return none, noRoomForReference()
			}
			if logged.read(ctx, bridge.Bridge{RPC: nodes, End: end}, sender, use.SearchFrom) != nil {
				return none, s.nodesFailed(protocol.Brindle)
			}
		}
		payment, isRead := logged[key.ref]
		if !isRead {
			return none, huma.Error503ServiceUnavailable("A text has paid, and this replica's nodes lack the log that shows how. Ask another.")
		}
		if isFinal {
			s.paidTexts.Add(key, payment)
		}
		if payment != nil {
			payments = append(payments, *payment)
			payments[len(payments)-1].Final = isFinal
		}
	}
	return InstantPayments{Payments: payments, AsOf: s.asOf(tips)}, nil
}

// paidText names a text's payment. Final ones are kept, so that a search which node_rate ends goes on where it was.
type paidText struct {
	sender common.Address
	ref    common.Hash
	block  uint64
}

// loggedTexts has the texts of a sender that some logs show as paid. That of a burn has nil.
type loggedTexts map[common.Hash]*InstantPayment

func (l loggedTexts) read(ctx context.Context, minter bridge.Bridge, sender common.Address, block uint64) error {
	at, owner := new(big.Int).SetUint64(block), []common.Hash{common.BytesToHash(sender[:])}
	for _, topics := range [][][]common.Hash{{{bridge.Minter.GetABI().Events["Paid"].ID}, owner}, {{bridge.QueuedTopic}, nil, nil, owner}} {
		logs, err := minter.RPC.Logs(ctx, ethereum.FilterQuery{Addresses: minter.Ends(), Topics: topics, FromBlock: at, ToBlock: at})
		for i := 0; err == nil && i < len(logs); i++ {
			err = l.add(minter, &logs[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l loggedTexts) add(minter bridge.Bridge, log *types.Log) error {
	if paid, err := bridge.Minter.UnpackPaidEvent(log); err == nil {
		for i := range min(len(paid.Texts)/common.HashLength, len(paid.Payments)/protocol.PaymentSize) {
			ref, packed := common.Hash(paid.Texts[i*common.HashLength:]), paid.Payments[i*protocol.PaymentSize:]
			l[ref] = &InstantPayment{ref, common.Address(packed), protocol.Amount(protocol.Uint40(packed[common.AddressLength:])), log.TxHash, false}
		}
		return nil
	}
	run, err := minter.ParseQueued(log)
	for _, note := range run.Notes {
		l[note.Ref] = nil
	}
	return err
}

func isNumbered(ref [32]byte) bool {
	_, _, is := protocol.SplitRef(ref)
	return is
}

package api

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Reference is what a ledger says of one sender's reference.
type Reference struct {
	State string `json:"state" enum:"unused,paid,cancelled,expired,unrecorded" doc:"expired: it is a number behind the window, which may have been paid, and cannot be now. unrecorded: it is a text that is unused unless one of the sender's batches of version 1 paid it."`
	Final bool   `json:"final" doc:"It is paid, cancelled or expired, so deep that no reorg is expected to undo that. Only a final cancelled shows that a payment will never be made."`
	AsOf  AsOf   `json:"as_of"`
}

// referenceStates names the values of IReferences.State.
var referenceStates = []string{"unused", "paid", "cancelled", "expired", "unrecorded"}

// refs returns every reference that a request may mean.
func (l Label) refs() ([]common.Hash, error) {
	if (l.Ref == "") == (l.Number == "") || (l.Number == "" && l.Series != "") {
		return nil, huma.Error422UnprocessableEntity("Give either ref, or a number with an optional series.")
	}
	if l.Number != "" {
		number, _ := strconv.ParseUint(l.Number, 10, 64) // It has matched its pattern.
		ref, err := transfer.Numbered{Series: cmp.Or(l.Series, transfer.DefaultSeries), Number: number}.Ref()
		if err != nil {
			return nil, huma.Error422UnprocessableEntity("The reference is wrong: " + err.Error() + ".")
		}
		return []common.Hash{ref}, nil
	}
	// The clients hash every text, even one that looks like a hash.
	clean := transfer.CleanReference(l.Ref)
	refs := slices.Compact([]common.Hash{crypto.Keccak256Hash([]byte(l.Ref)), crypto.Keccak256Hash([]byte(clean))})
	if !common.IsHexHash(clean) || clean[:2] != "0x" {
		return refs, nil
	}
	if ref := common.HexToHash(clean); ref != (common.Hash{}) {
		return append(refs, ref), nil
	}
	return nil, huma.Error422UnprocessableEntity("A ref of all zeros means none, and cannot be searched for.")
}

// reference asks the nodes, because the index has only the references of transfers: a cancellation or an instant payment
// uses one up too.
func (s *server) reference(ctx context.Context, request *referenceRequest) (Reference, error) {
	refs, err := request.refs()
	if err != nil {
		return Reference{}, err
	}
	tips, err := s.freshTips()
	if err != nil {
		return Reference{}, err
	}
	if !s.limiter.admitToNodes(ctx, 2, 0) {
		return Reference{}, noRoomForReference()
	}
	side := request.Direction.Source()
	tip, history := tips[side], s.store.History(side)
	var words [][32]byte
	for _, ref := range refs {
		words = append(words, ref)
	}
	input := bridge.References.PackLookUp(common.HexToAddress(request.Sender), words)
	stateAt := func(at common.Hash) (string, error) {
		uses, err := bridge.View(ctx, s.ledgers[side].nodes, tip.State.Contracts.References, at, input, bridge.References.UnpackLookUp)
		// SECURITY: where a text has several meanings, one that may be paid outweighs one that is cancelled.
		for _, state := range []string{"paid", "expired", "unrecorded", "cancelled"} {
			for _, use := range uses {
				if int(use.State) == slices.Index(referenceStates, state) {
					return state, err
				}
			}
		}
		return "unused", err
	}
	answer := Reference{AsOf: s.asOf(tips)}
	if answer.State, err = stateAt(tip.Hash); err != nil {
		return Reference{}, s.nodesFailed(side)
	}
	if texts := slices.DeleteFunc(words, isNumbered); side == protocol.Ashgrove && answer.State != "paid" && len(texts) > 0 {
		instant, err := s.findInstant(ctx, tips, common.HexToAddress(request.Sender), texts)
		if err != nil {
			return Reference{}, err
		} else if len(instant.Payments) > 0 {
			return Reference{"paid", instant.Payments[0].Final, answer.AsOf}, nil
		}
	}
	final := history.At(tip.State.Finality().FinalBlock(protocol.Lanes-1, tip.Number))
	if answer.State != "unused" && answer.State != "unrecorded" && final != nil && history.Has(tip.Number, tip.Hash) {
		then, err := stateAt(final.Hash) // The nodes may have pruned it.
		answer.Final = err == nil && then == answer.State
	}
	return answer, nil
}

func noRoomForReference() error {
	return tryAgain(huma.Error429TooManyRequests("Checking a reference needs a ledger's node, and node_rate is spent. Try again in a second."))
}

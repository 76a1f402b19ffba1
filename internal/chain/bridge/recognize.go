package bridge

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// burnAddress is where people send tokens to destroy them.
var burnAddress = common.HexToAddress("0x000000000000000000000000000000000000dEaD")

// RecognizedPerRequest keeps a request under 12 million gas, even if each address is a contract that burns all that it is given.
const RecognizedPerRequest = 256

// recognizer is a creation that is only simulated. It returns a byte for each address that follows it, which is zero unless the
// address is a Trestle contract. Each kind of contract, of every release, has a view with a name of its own, which it answers for
// arguments that are all zero. The SDK has a copy, in reading/dead-ends.ts.
var recognizer = common.FromHex("" +
	"610100609c5b" + // The stack has the offsets of the next answer and the next address.
	"60148160ac3960a051" + // Read the address.
	"803b61010011605657" + // Pass over one with under 256 bytes of code, as keys and most wallets are.
	"619c405a035f5b" + // All of its calls share 40,000 gas. Begin with the first view.
	"60048160021b6070015f39" + // Copy the view's selector.
	"5f5f60845f86865a03fa3d601f1016" + // Call it, and see whether it returns a word.
	"8082028653" + // If so, the view's index is the answer.
	"15906001019081600b1116826103e8015a1116601e57" + // Otherwise try the next view, while there is one and gas is left.
	"50505b509060010190601401" + // Advance both offsets.
	"388110600557506101009003610100f3" + // Loop or return.
	"ffffffff" + // A contract that answers every call answers this one, whose index is zero.
	"1d440b06" + // laneLimit, of a Vault or a Minter
	"643fabca" + // checkpointSize, of an Inbox
	"530f90c5" + // correctedAt, of an Escrow or a mint
	"c079926b" + // nextShortAt, of a Slot
	"bc5a5377" + // replacementDigest, of a Governance
	"d3f795e0" + // oldBatches, of References
	"bb0ac98e" + // voidWords, of a Reader
	"b6244258" + // submit, of a Sponsor
	"c2ebc012" + // resumedWith, of an end of version 1
	"e01940f3") // refused, of version 1's token

// FindDeadEnds returns those of some addresses that a ledger shows nobody can spend from: the contracts of any Trestle bridge, and
// the burn address. It takes one round trip.
func FindDeadEnds(ctx context.Context, ledger ethrpc.Client, at common.Hash, addresses []common.Address) ([]common.Address, error) {
	groups := slices.Collect(slices.Chunk(addresses, RecognizedPerRequest))
	found, err := ethrpc.Each(ctx, ledger, len(groups), func(ctx context.Context, i int) (found []common.Address, _ error) {
		program := slices.Clone(recognizer)
		for _, address := range groups[i] {
			program = append(program, address[:]...)
		}
		kinds, err := ledger.Call(ctx, ethereum.CallMsg{Data: program}, at)
		if err != nil {
			return nil, err
		} else if len(kinds) != len(groups[i]) {
			return nil, errors.New("the node's answer about the recipients has the wrong length")
		}
		for n, address := range groups[i] {
			if kinds[n] != 0 || address == burnAddress {
				found = append(found, address)
			}
		}
		return found, nil
	})
	return slices.Concat(found...), err
}

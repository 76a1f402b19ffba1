package main

import (
	"crypto/ecdsa"
	"fmt"
	"log"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const txGas = 120_000_000

var minterABI = bindings.NewMinter()

// minter is either Minter's bytecode on go-ethereum's EVM under Prague's rules, one transaction a block.
type minter struct {
	world   *state.StateDB
	rules   *params.ChainConfig
	route   protocol.Route
	sender  *ecdsa.PrivateKey
	signers []*ecdsa.PrivateKey
	second  uint64
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func addressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

func deploy(bytecode string, dailyCap protocol.Amount) *minter {
	rules := *params.AllDevChainProtocolChanges
	rules.OsakaTime, rules.BogotaTime = nil, nil
	m := &minter{world: must(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())), rules: &rules, sender: scenario.User(0).Key()}
	for i := range 5 {
		m.signers = append(m.signers, scenario.User(i+1).Key())
	}
	slices.SortFunc(m.signers, func(a, b *ecdsa.PrivateKey) int { return addressOf(a).Cmp(addressOf(b)) })

	address, source := crypto.CreateAddress(addressOf(m.sender), 0), protocol.End{ChainID: 7_001, Bridge: common.Address{1}, Token: common.Address{2}}
	m.route = protocol.Route{Direction: protocol.Deposits, Source: source, Destination: protocol.End{
		ChainID: rules.ChainID.Uint64(), Bridge: address, Token: crypto.CreateAddress(address, 1),
	}}
	config := bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(source.ChainID), Remote: source.Bridge, RemoteToken: source.Token,
		Depths: [protocol.Lanes]uint32{3, 6, 12}, CheckpointSize: protocol.DefaultPayoutCheckpointSize, Threshold: 3,
		DailyCap: uint64(dailyCap), BurstCap: uint64(protocol.DefaultBurstCap), Admin: addressOf(m.sender), Timelock: 1,
	}
	for _, key := range m.signers {
		config.Signers = append(config.Signers, addressOf(key))
	}
	must(m.send(nil, append(common.FromHex(bytecode), minterABI.PackConstructor(config)...)))
	for _, recipient := range scenario.Refused(scenario.Brindle) {
		must(m.send(&address, minterABI.PackSetRefused(recipient, true)))
	}
	return m
}

func (m *minter) send(to *common.Address, data []byte) (*core.ExecutionResult, error) {
	signer := types.LatestSigner(m.rules)
	tx := types.MustSignNewTx(m.sender, signer, &types.DynamicFeeTx{Nonce: m.world.GetNonce(addressOf(m.sender)), To: to, Data: data, Gas: txGas})
	header := &types.Header{
		Number: new(big.Int).SetUint64(m.second + 1), Time: epoch + m.second, GasLimit: txGas, BaseFee: new(big.Int), Difficulty: new(big.Int),
	}
	evm := vm.NewEVM(core.NewEVMBlockContext(header, nil, new(common.Address)), m.world, m.rules, vm.Config{})
	result := must(core.ApplyMessage(evm, must(core.TransactionToMessage(tx, signer, header.BaseFee)), nil))
	m.world.Finalise(evm.GetRules())
	if result.Failed() {
		for name, known := range minterABI.GetABI().Errors {
			if len(result.ReturnData) >= 4 && [4]byte(known.ID[:4]) == [4]byte(result.ReturnData) {
				return result, fmt.Errorf("%s", name)
			}
		}
	}
	return result, result.Err
}

func (m *minter) status() chain.Status {
	result := must(m.send(&m.route.Destination.Bridge, chain.Endpoint.PackStatus()))
	return chain.Status(must(chain.Endpoint.UnpackStatus(result.ReturnData)))
}

func (m *minter) supply() protocol.Amount {
	result := must(m.send(&m.route.Destination.Token, bindings.NewBackedToken().PackTotalSupply()))
	return protocol.Amount(new(big.Int).SetBytes(result.ReturnData).Uint64())
}

// deliver signs a batch's checkpoints with three keys, and returns the gas of its receipt.
func (m *minter) deliver(b batch) (uint64, error) {
	attestations := make([]bindings.IInboxAttestation, len(b.checkpoints))
	for i, checkpoint := range b.checkpoints {
		for lane, position := range checkpoint {
			attestations[i].Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		}
		digest := m.route.Digest(0, checkpoint)
		for _, key := range m.signers[:3] {
			signature := protocol.NewSignature([crypto.SignatureLength]byte(must(crypto.Sign(digest[:], key))))
			attestations[i].Signatures = append(attestations[i].Signatures, signature[:]...)
		}
	}
	var runs [protocol.Lanes]bindings.IInboxRun
	for lane, deposits := range b.runs {
		runs[lane].Attestation = b.ends[lane]
		for _, d := range deposits {
			runs[lane].Entries = d.Append(runs[lane].Entries)
		}
	}
	result, err := m.send(&m.route.Destination.Bridge, chain.Endpoint.PackDeliver(attestations, runs))
	return result.UsedGas, err
}

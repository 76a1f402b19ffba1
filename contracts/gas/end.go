package main

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

const (
	ashgroveID = 1001
	brindleID  = 1002
	signers    = 5
	threshold  = 3
)

var (
	vaultABI  = bindings.NewVault()
	minterABI = bindings.NewMinter()
	tokenABI  = bindings.NewDollarToken()
)

// end is one end of the bridge, alone on its ledger. It holds the signers' keys, and so needs no source.
type end struct {
	*ledger
	bridge, token common.Address
	route         protocol.Route
	cursors       protocol.Checkpoint
	keys          []*ecdsa.PrivateKey // by ascending address
}

// newEnd deploys the end that receives inbound, with the user as its admin and the dollar's issuer.
func newEnd(inbound protocol.Direction, fork rules) *end {
	e := &end{}
	for i := range signers {
		e.keys = append(e.keys, keyOf(fmt.Sprint("signer ", i)))
	}
	slices.SortFunc(e.keys, func(a, b *ecdsa.PrivateKey) int {
		return crypto.PubkeyToAddress(a.PublicKey).Cmp(crypto.PubkeyToAddress(b.PublicKey))
	})

	remote := protocol.End{Bridge: holder(-1), Token: holder(-2)}
	if inbound == protocol.Deposits {
		e.ledger, remote.ChainID = newLedger(brindleID, fork), ashgroveID
		e.bridge = e.create(bindings.MinterMetaData.Bin, minterABI.PackConstructor(e.config(remote)))
		e.token = crypto.CreateAddress(e.bridge, 1)
	} else {
		e.ledger, remote.ChainID = newLedger(ashgroveID, fork), brindleID
		e.token = e.create(bindings.DollarTokenMetaData.Bin, tokenABI.PackConstructor(user))
		e.bridge = e.create(bindings.VaultMetaData.Bin, vaultABI.PackConstructor(e.config(remote), e.token))
		e.call(e.token, tokenABI.PackMint(e.bridge, big.NewInt(int64(protocol.DefaultDailyCap))))
		e.call(e.token, tokenABI.PackApprove(e.bridge, math.MaxBig256))
	}

	local := protocol.End{ChainID: e.chain.ChainID.Uint64(), Bridge: e.bridge, Token: e.token}
	e.route = protocol.Route{Direction: inbound, Source: remote, Destination: local}
	e.cursors = e.route.Origin()
	return e
}

func (e *end) config(remote protocol.End) bindings.Config {
	config := bindings.Config{
		RemoteChainId:  new(big.Int).SetUint64(remote.ChainID),
		Remote:         remote.Bridge,
		RemoteToken:    remote.Token,
		Depths:         [protocol.Lanes]uint32{1, 1, 1},
		CheckpointSize: 1,
		Threshold:      threshold,
		DailyCap:       uint64(protocol.DefaultDailyCap),
		BurstCap:       uint64(protocol.DefaultBurstCap),
		Admin:          user,
		Timelock:       1,
	}
	for _, key := range e.keys {
		config.Signers = append(config.Signers, crypto.PubkeyToAddress(key.PublicKey))
	}
	return config
}

// holder returns an address that looks like a real one: zero bytes would make calldata cheaper.
func holder(i int) common.Address {
	return common.BytesToAddress(hashOf(fmt.Sprint("holder ", i)).Bytes())
}

// entries returns n transfers to distinct holders, spread over every lane.
func (e *end) entries(n int) []protocol.Entry {
	amounts := [protocol.Lanes]protocol.Amount{123_456_789, 1_234_567_891, 25_123_456_789}
	entries := make([]protocol.Entry, n)
	for i := range entries {
		entries[i] = protocol.Entry{
			Kind: protocol.Burn, Sender: holder(n + i), Recipient: holder(i), Amount: amounts[i%protocol.Lanes],
		}
		if e.route.Direction == protocol.Deposits {
			entries[i].Kind, entries[i].Detail = protocol.Deposit, 1<<40-1
		}
	}
	return entries
}

// deliver submits the entries as one checkpoint, with that many signatures.
func (e *end) deliver(entries []protocol.Entry, signatures int) *types.Receipt {
	var runs [protocol.Lanes]bindings.IInboxRun
	for _, entry := range entries {
		lane := protocol.LaneOf(entry.Amount)
		runs[lane].Entries = entry.Append(runs[lane].Entries)
		e.cursors[lane] = e.cursors[lane].Extend(entry)
	}

	var attestation bindings.IInboxAttestation
	for lane, position := range e.cursors {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
	}
	digest := e.route.Digest(0, e.cursors)
	for _, key := range e.keys[:signatures] {
		raw, err := crypto.Sign(digest[:], key)
		if err != nil {
			e.err = errors.Join(e.err, err)
			break
		}
		signature := protocol.NewSignature([crypto.SignatureLength]byte(raw))
		attestation.Signatures = append(attestation.Signatures, signature[:]...)
	}
	// Both ends share deliver.
	return e.call(e.bridge, vaultABI.PackDeliver([]bindings.IInboxAttestation{attestation}, runs))
}

func (e *end) balance(account common.Address) protocol.Amount {
	return e.amount(e.token, tokenABI.PackBalanceOf(account))
}

package version1

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// ErrOtherAudit means that an audit says nothing about the present state of the old bridge.
var ErrOtherAudit = errors.New("the audit is not of the old bridge as it is now, closed and drained: make it again")

// Audit is what `trestle audit --json` of version 1 prints. Only that program can judge the old bridge's history.
type Audit struct {
	Ashgrove AuditedEnd `json:"ashgrove"`
	Brindle  AuditedEnd `json:"brindle"`
	Faults   []Fault    `json:"faults"`
	Doubts   []string   `json:"doubts"`
}

// AuditedEnd is the last block that an audit read of one ledger, and the end's state there.
type AuditedEnd struct {
	Block     uint64      `json:"to"`
	Hash      common.Hash `json:"hash"`
	Phase     string      `json:"phase"`
	Epoch     uint64      `json:"epoch"`
	Delivered uint64      `json:"delivered"`
}

// Fault is a problem that still exists at the audited blocks.
type Fault struct {
	Kind string `json:"kind"`
	Text string `json:"text"`
}

// ReadAudit reads a file that starts with an Audit. The error message of an unsound one may follow it.
func ReadAudit(path string) (*Audit, error) {
	text, err := fsutil.ReadText(path)
	if err != nil {
		return nil, err
	}
	audit := new(Audit)
	if json.NewDecoder(bytes.NewReader(text)).Decode(audit) != nil || audit.Faults == nil {
		return nil, fmt.Errorf("%s is not what `trestle audit --json` of version 1 prints", path)
	}
	return audit, nil
}

// Covers fails with ErrOtherAudit unless the audit read one closed end on the heir's branch, and no earlier than changedAt.
func (a *Audit) Covers(ctx context.Context, heir bridge.Bridge, side protocol.Side, status Status, changedAt uint64) error {
	audited := [...]AuditedEnd{a.Ashgrove, a.Brindle}[side]
	header, err := heir.RPC.HeaderByNumber(ctx, audited.Block)
	if err != nil {
		return fmt.Errorf("read block %d, which the audit names: %w", audited.Block, err)
	}
	present := AuditedEnd{Block: audited.Block, Hash: header.Hash, Phase: "closed", Epoch: status.Epoch}
	for _, cursor := range status.Cursors {
		present.Delivered += cursor.Count
	}
	if audited != present || audited.Block < changedAt {
		return ErrOtherAudit
	}
	return nil
}

// Problems returns those that need a repair of the old bridge, and the rest: missing dollars, and what no repair can mend.
func (a *Audit) Problems() (repairable, others []string) {
	for _, fault := range a.Faults {
		isOfEarlierEnds := strings.HasPrefix(fault.Text, "in the deployment with the Vault ")
		if (fault.Kind == "diverged" || fault.Kind == "bad_debt") && !isOfEarlierEnds {
			repairable = append(repairable, fault.Text)
		} else {
			others = append(others, fault.Text)
		}
	}
	return append(repairable, a.Doubts...), others
}

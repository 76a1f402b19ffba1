package api

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
)

// These types are the API's replies, and their tags are its reference manual.

// AsOf says which blocks an answer rests on.
type AsOf struct {
	Behind   bool   `json:"behind" doc:"This replica lags, or cannot see a ledger. The answer was true at these blocks, and may be no longer."`
	Ashgrove uint64 `json:"ashgrove" doc:"The newest block of Ashgrove in the index."`
	Brindle  uint64 `json:"brindle" doc:"The newest block of Brindle in the index."`
}

// Tx is a transaction at one end of a transfer.
type Tx struct {
	Ledger        string          `json:"ledger" enum:"ashgrove,brindle"`
	Hash          common.Hash     `json:"hash"`
	Block         uint64          `json:"block,omitempty" doc:"Absent while it is in no block."`
	Time          time.Time       `json:"time,omitzero" doc:"The block's timestamp."`
	Confirmations client.Progress `json:"confirmations,omitzero" doc:"Toward the depth of the transfer's lane on this ledger. It stops there."`
}

// Transfer is all that is known of one transfer.
type Transfer struct {
	Stage       client.Stage  `json:"stage" enum:"pending,reorged,confirming,signing,ready,refunding,minted,released,refunded,owed,voided,failed"`
	Reason      client.Reason `json:"reason,omitempty" enum:"block,depth,quorum,delivery,cap,pause,token,repair" doc:"What it waits for. Absent once it has ended."`
	Explanation string        `json:"explanation" doc:"Where the money is and what comes next, in words for a customer."`
	Final       bool          `json:"final" doc:"It has ended, so deep that no reorg is expected to undo that."`
	ExpectedAt  time.Time     `json:"expected_at,omitzero" doc:"When it should end. Absent if it has, or if that is up to a person, the daily cap or missing signers."`

	Direction protocol.Direction `json:"direction" enum:"deposits,payouts"`
	ID        string             `json:"id,omitempty" example:"deposits/0/17" doc:"Direction, lane and number. A reorg can change it while the stage is confirming. Absent if pending, reorged or failed."`
	Kind      string             `json:"kind,omitempty" enum:"deposit,burn,refund"`
	Sender    common.Address     `json:"sender,omitzero"`
	Recipient common.Address     `json:"recipient,omitzero"`
	Amount    protocol.Amount    `json:"amount,omitempty"`
	Ref       common.Hash        `json:"ref,omitzero" doc:"The sender's own label. Anyone can use any label: check the sender too."`
	Deadline  time.Time          `json:"deadline,omitzero" doc:"A deposit delivered after this is refunded."`

	Source      Tx               `json:"source"`
	Signatures  client.Progress  `json:"signatures,omitzero"`
	Destination *Tx              `json:"destination,omitempty" doc:"The delivery, whatever its result. For a debt that has since been paid, that payment."`
	Skipped     client.SkipCause `json:"skipped,omitempty" enum:"refused,expired" doc:"Why Brindle did not mint it."`
	Refund      *Transfer        `json:"refund,omitempty" doc:"The way back of a deposit that was skipped."`
}

// OneTransfer is the answer for an ID.
type OneTransfer struct {
	Transfer Transfer `json:"transfer"`
	AsOf     AsOf     `json:"as_of"`
}

// TransferPage is part of a list.
type TransferPage struct {
	Transfers []Transfer `json:"transfers" nullable:"false"`
	Next      string     `json:"next,omitempty" doc:"Pass it as cursor for the next page. Absent on the last."`
	AsOf      AsOf       `json:"as_of"`
}

// Event is one change, in the stream or in a webhook.
type Event struct {
	ID       string    `json:"id" doc:"The same on every replica and at every retry. Use it to drop repeats."`
	Type     string    `json:"type" enum:"sent,delivered,final,reorged,reorg" doc:"sent: in a block of its source. delivered: consumed by its destination, or its debt settled. final: its end is deep enough to act on. reorged: its transaction left the source. reorg: the ledger's blocks from this one on were replaced, and their events are void."`
	Ledger   string    `json:"ledger" enum:"ashgrove,brindle"`
	Block    uint64    `json:"block"`
	Transfer *Transfer `json:"transfer,omitempty" doc:"The transfer as it is now, which may be past this event. Absent for a reorg."`
}

// Quote is what a transfer would meet if it were sent now.
type Quote struct {
	Lane             int             `json:"lane"`
	Confirmations    uint64          `json:"confirmations" doc:"Blocks to wait for on the source."`
	Signatures       uint64          `json:"signatures"`
	WaitSeconds      *float64        `json:"wait_s,omitempty" doc:"From sending to delivery. Absent if that cannot be foreseen."`
	Paused           bool            `json:"paused" doc:"One end or both are paused."`
	Room             protocol.Amount `json:"room" doc:"What the destination's caps would let this lane deliver now."`
	Ahead            protocol.Amount `json:"ahead" doc:"What the lane already carries."`
	Fits             bool            `json:"fits" doc:"Both that and the amount fit the room. If not, it may wait for the caps to refill."`
	RecipientRefused *bool           `json:"recipient_refused,omitempty" doc:"If a recipient was given: a deposit to it would be refunded, or a payout owed."`
	Minimum          protocol.Amount `json:"minimum"`
	FeeWei           string          `json:"fee_wei" pattern:"^[0-9]+$" doc:"To send along in the source's coin. Tokens cross one for one."`
	AsOf             AsOf            `json:"as_of"`
}

// Status is the bridge and this replica at a glance.
type Status struct {
	Paused   bool         `json:"paused" doc:"One end or both are paused."`
	Behind   bool         `json:"behind"`
	Ashgrove LedgerStatus `json:"ashgrove"`
	Brindle  LedgerStatus `json:"brindle"`
}

// LedgerStatus is one end, and how well this replica follows it.
type LedgerStatus struct {
	Paused       bool      `json:"paused"`
	Epoch        uint64    `json:"epoch" doc:"The number of repairs so far."`
	Head         uint64    `json:"head" doc:"The newest block that this replica has heard of."`
	Indexed      uint64    `json:"indexed" doc:"The newest block in its index."`
	IndexedTime  time.Time `json:"indexed_time,omitzero" doc:"That block's timestamp."`
	BlockSeconds float64   `json:"block_s" doc:"The recent mean gap between blocks."`
	Behind       string    `json:"behind,omitempty" doc:"Why this replica is behind on this ledger. Absent if it is not."`
}

// Reserves sets the backing against what it must cover.
type Reserves struct {
	Now     Reserve   `json:"now"`
	History []Reserve `json:"history" nullable:"false" doc:"About the last hour, oldest first."`
	AsOf    AsOf      `json:"as_of"`
}

// Reserve is the books at one moment. Backing is at least supply plus in_flight, unless something is unmatched.
type Reserve struct {
	Time      time.Time       `json:"time"`
	Backing   protocol.Amount `json:"backing" doc:"The Vault's dollars, less what it owes."`
	Supply    protocol.Amount `json:"supply" doc:"Backed tokens on Brindle."`
	InFlight  protocol.Amount `json:"in_flight" doc:"Sent, in either direction, and not yet delivered."`
	Owed      protocol.Amount `json:"owed" doc:"Payouts that the dollar refused, which the Vault keeps."`
	Unmatched protocol.Amount `json:"unmatched" doc:"Delivered beyond what the sources show. Unless the replica is behind, that is a forgery or a too-deep reorg."`
}

// Latency is the time from finality to delivery.
type Latency struct {
	Deposits []LatencyMinute `json:"deposits" nullable:"false" doc:"The minutes of about the last hour that had deliveries, oldest first."`
	Payouts  []LatencyMinute `json:"payouts" nullable:"false"`
	AsOf     AsOf            `json:"as_of"`
}

// LatencyMinute covers one minute's deliveries, by block timestamps, which are whole seconds.
type LatencyMinute struct {
	Time  time.Time `json:"time"`
	Count uint64    `json:"count"`
	P50   uint64    `json:"p50_s"`
	P99   uint64    `json:"p99_s"`
	Max   uint64    `json:"max_s"`
}

// Caps is the use of both inboxes' caps.
type Caps struct {
	Deposits CapUse `json:"deposits" doc:"The Minter's caps."`
	Payouts  CapUse `json:"payouts" doc:"The Vault's caps."`
	AsOf     AsOf   `json:"as_of"`
}

// CapUse is one inbox's caps.
type CapUse struct {
	DailyCap  protocol.Amount `json:"daily_cap"`
	DailyLeft protocol.Amount `json:"daily_left"`
	BurstCap  protocol.Amount `json:"burst_cap"`
	BurstLeft protocol.Amount `json:"burst_left"`
	Lanes     []LaneUse       `json:"lanes" nullable:"false"`
}

// LaneUse is one lane of one direction.
type LaneUse struct {
	Room     protocol.Amount `json:"room" doc:"What it could deliver now."`
	InFlight protocol.Amount `json:"in_flight"`
	Waiting  uint64          `json:"waiting" doc:"Transfers sent and not yet delivered."`
}

// Signers is the health of those who attest.
type Signers struct {
	Threshold uint8    `json:"threshold"`
	Signers   []Signer `json:"signers" nullable:"false"`
	AsOf      AsOf     `json:"as_of"`
}

// Signer is one feed.
type Signer struct {
	Name     string         `json:"name" example:"signer-1"`
	Address  common.Address `json:"address,omitzero" doc:"Whose feed it claims to be. Absent until it has answered."`
	Deposits SignerHealth   `json:"deposits"`
	Payouts  SignerHealth   `json:"payouts"`
}

// SignerHealth is one signer in one direction.
type SignerHealth struct {
	State      string    `json:"state" enum:"signing,abstaining,halted,unreachable,invalid" doc:"The first three are the signer's own word. invalid: it sent a signature that the inbox would refuse."`
	Reason     string    `json:"reason,omitempty" doc:"The signer's own words: escape them."`
	LagBlocks  uint64    `json:"lag_blocks" doc:"How far the last block that it says it has judged is behind the source's head."`
	LagSeconds float64   `json:"lag_s" doc:"The same, in time."`
	Unsigned   uint64    `json:"unsigned" doc:"Final, undelivered transfers that no verified signature of its covers."`
	HeardAt    time.Time `json:"heard_at,omitzero"`
}

// Deployment is where the bridge is.
type Deployment struct {
	Ashgrove   End               `json:"ashgrove"`
	Brindle    End               `json:"brindle"`
	Decimals   int               `json:"decimals"`
	LaneLimits []protocol.Amount `json:"lane_limits" nullable:"false" doc:"The largest transfer of each lane."`
}

// End is the bridge on one ledger.
type End struct {
	ChainID       uint64         `json:"chain_id"`
	Bridge        common.Address `json:"bridge" doc:"The Vault or the Minter."`
	Token         common.Address `json:"token"`
	DeployedAt    uint64         `json:"deployed_at"`
	Confirmations []uint64       `json:"confirmations" nullable:"false" doc:"Each lane's depth on this ledger."`
	RPC           []string       `json:"rpc" nullable:"false" doc:"Public nodes that a wallet may use."`
}

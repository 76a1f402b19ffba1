package api

import (
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These types are the API's responses. Their tags become the OpenAPI documentation.

// AsOf names the blocks of which an answer is true.
type AsOf struct {
	transfer.AsOf
	Behind bool `json:"behind" doc:"One of these blocks is older than the replica's max_head_age, so much may have happened since."`
}

// NotFound is the problem that says that there is no such transfer up to some blocks.
type NotFound struct {
	huma.ErrorModel
	Route        string    `json:"route" doc:"The route of which this is said."`
	Unchecked    []string  `json:"unchecked_routes,omitempty" nullable:"false" doc:"If a transaction was sought on every route, those of which this replica cannot tell."`
	AsOf         AsOf      `json:"as_of"`
	PrunedBefore time.Time `json:"pruned_before,omitzero" doc:"If present, the replica no longer has the transfers that ended before this time, and says nothing of them."`
	Ran          *Ran      `json:"ran,omitempty" doc:"If present, the transaction succeeded, and is no transfer. A gateway's instant payment is such a transaction."`
}

// Ran places a transaction that succeeded.
type Ran struct {
	Ledger string `json:"ledger" enum:"ashgrove,brindle"`
	Block  uint64 `json:"block"`
	Final  bool   `json:"final" doc:"No reorg is expected to replace that block."`
}

// Tx is a transaction at one end of a transfer.
type Tx struct {
	Ledger        string            `json:"ledger" enum:"ashgrove,brindle"`
	LedgerName    string            `json:"ledger_name" example:"cedar" doc:"That ledger's name in the network."`
	Hash          common.Hash       `json:"hash"`
	Block         uint64            `json:"block,omitempty" doc:"Absent if the transfer is pending or reorged."`
	Time          time.Time         `json:"time,omitzero" doc:"The block's timestamp."`
	Confirmations transfer.Progress `json:"confirmations,omitzero" doc:"Toward the depth of the transfer's lane on this ledger. It stops there."`
}

// Transfer is all that is known of one transfer.
type Transfer struct {
	Stage       transfer.Stage  `json:"stage" enum:"pending,reorged,confirming,signing,ready,held,forwarding,refunding,minted,released,repaid,arrived,refunded,owed,voided,failed,unknown" doc:"repaid: a filler paid the recipient the amount less its fee, and has been minted the deposit. arrived: an onward burn was minted on its last ledger. reorged: a reorg replaced its block, and its transaction has sent no transfer up to as_of. If that has returned and reverted, the stage is failed whenever the nodes can be asked. held: the two ledgers disagree about its lane, so it waits for a repair. unknown: only with version1, when the old records do not show how it ended."`
	Reason      transfer.Reason `json:"reason,omitempty" enum:"block,depth,quorum,delivery,cap,pause,token,backing,wind_down,repair,forward,return,route" doc:"What it waits for. Absent once it has ended."`
	Explanation string          `json:"explanation" doc:"Where the money is and what comes next, in words for a customer."`
	Final       bool            `json:"final" doc:"It has ended, so deep that no reorg is expected to undo that."`
	IsLate      bool            `json:"late,omitempty" doc:"It, or its refund, became final over 30 s before the newer block of as_of, and is not delivered. An onward burn is also late once it has been in the Forwarder for that long, and while its second leg is late."`
	ExpectedAt  time.Time       `json:"expected_at,omitzero" doc:"When it should end, which is in the past if it is slightly overdue. Absent if it has ended, if deliveries are over 30 s late, or if it depends on a person, the daily cap or missing signers."`

	Route      string             `json:"route,omitempty" example:"cedar" doc:"Absent for a transaction that is pending or has failed, and is known only to the nodes."`
	Direction  protocol.Direction `json:"direction" enum:"deposits,payouts"`
	ID         string             `json:"id,omitempty" example:"deposits/0/17" doc:"Direction, lane and number, after the route unless that is the first. A reorg can change it while the stage is confirming. Absent if pending, reorged or failed."`
	IsVersion1 bool               `json:"version1,omitempty" doc:"It was sent over the bridge that this one took over. This bridge gives its id to another transfer."`
	Kind       string             `json:"kind,omitempty" enum:"deposit,burn,refund"`
	Sender     common.Address     `json:"sender,omitzero"`
	Recipient  common.Address     `json:"recipient,omitzero"`
	Amount     protocol.Amount    `json:"amount,omitempty"`
	FeeWei     string             `json:"fee_wei,omitempty" pattern:"^[0-9]+$" doc:"The bridge's fee, in the source's native token, which the sending transaction paid. Gas is not included. Absent for a refund, for a transfer that is in no block, and where the index does not know it."`
	Ref        common.Hash        `json:"ref,omitzero" doc:"The sender's own label. Anyone can use any label: check the sender too."`
	Numbered   transfer.Numbered  `json:"numbered,omitzero" doc:"The parts of ref, if it is a numbered reference."`
	Deadline   time.Time          `json:"deadline,omitzero" doc:"A deposit delivered after this is refunded."`

	OrderFee *transfer.OrderFee `json:"order_fee,omitempty" doc:"What a signed order's owner paid, on top of the amount, for having it submitted."`
	Offer    *transfer.Offer    `json:"offer,omitempty" doc:"Present if it is a fast deposit."`
	Fill     *Fill              `json:"fill,omitempty" doc:"Present once a filler has paid the recipient, who keeps that whatever the stage."`
	Onward   *Onward            `json:"onward,omitempty" doc:"Present if it is an onward burn, whose recipient is on another route's ledger."`
	To       string             `json:"to,omitempty" example:"cedar" doc:"The last ledger of an onward burn. Absent if the network has no route to it."`
	RefundTo common.Address     `json:"refund_to,omitzero" doc:"Who gets the dollars on Ashgrove if an onward burn or an onward deposit goes no further."`
	FirstLeg string             `json:"first_leg,omitempty" example:"cedar/payouts/0/5" doc:"The ID of the onward burn that an onward deposit carries on. Absent if this replica cannot see one."`

	Source      Tx                 `json:"source"`
	Signatures  transfer.Progress  `json:"signatures,omitzero"`
	Destination *Tx                `json:"destination,omitempty" doc:"The delivery, whatever its result. For a debt that has since been paid, that payment."`
	Skipped     transfer.SkipCause `json:"skipped,omitempty" enum:"refused,expired" doc:"Why the Minter did not mint it."`
	Void        transfer.Void      `json:"void,omitzero" doc:"If it is voided, what became of its money before the repair."`
	Debt        transfer.Fate      `json:"debt,omitzero" doc:"If it or its refund became a debt, how much of that was paid, was struck and is still owed. A strike can be undone, so do not make up for one."`
	PaidOut     *protocol.Amount   `json:"paid_out,omitempty" doc:"What was really sent for it or its refund, if a wind-down has shared a loss. The amount stays its face value."`
	PaidBy      common.Hash        `json:"paid_by,omitzero" doc:"For a reorged or failed transfer whose reference is known, another transaction that paid the same sender's reference."`
	Refund      *Transfer          `json:"refund,omitempty" doc:"The way back of a deposit that was skipped."`
}

// Fill is a filler's payment to the recipient of a fast deposit.
type Fill struct {
	Filler   common.Address       `json:"filler"`
	Fee      protocol.Amount      `json:"fee"`
	Received protocol.Amount      `json:"received" doc:"What the recipient got, which is the amount less the fee."`
	Tx       Tx                   `json:"tx"`
	Final    bool                 `json:"final" doc:"The payment is so deep in its own ledger that no reorg is expected to undo it."`
	Outcome  transfer.FillOutcome `json:"outcome" enum:"waiting,repaid,not_repaid,voided,unbacked" doc:"What has become of the filler's money. not_repaid: the deposit was refunded. voided: a repair voided it. unbacked: a reorg removed it."`
}

// Onward is the way of an onward burn from Ashgrove to its last ledger.
type Onward struct {
	ChainID   uint64      `json:"chain_id" doc:"That of the last ledger."`
	ForwardBy time.Time   `json:"forward_by,omitzero" doc:"The last time at which it can go on. Absent unless the Forwarder has been paid."`
	Obstacle  string      `json:"obstacle,omitempty" enum:"pause,closed,minimum,recipient" doc:"Why the second route would not take it now, if it has not gone on and the replica can tell. That route is paused, or takes no more deposits, or the amount is below its minimum, or the recipient is one of its contracts. If that lasts until forward_by, it goes back."`
	Forwarded *Tx         `json:"forwarded,omitempty" doc:"The transaction that sent it on."`
	Returned  *Tx         `json:"returned,omitempty" doc:"The transaction in which the Forwarder paid its refund address."`
	Deposit   *Transfer   `json:"deposit,omitempty" doc:"The second leg. Absent until it is forwarded, and while the reason is route."`
	AsOf      *SecondAsOf `json:"as_of,omitempty" doc:"The blocks of the second route of which deposit is true."`
}

// SecondAsOf names blocks of another route than the answer's.
type SecondAsOf struct{ transfer.AsOf }

// OneTransfer is the answer for an ID.
type OneTransfer struct {
	Transfer Transfer `json:"transfer"`
	AsOf     AsOf     `json:"as_of"`
}

// TransferPage is part of a list.
type TransferPage struct {
	Transfers    []Transfer `json:"transfers" nullable:"false"`
	Next         string     `json:"next,omitempty" doc:"Pass it as cursor for the next page. Absent on the last."`
	AsOf         AsOf       `json:"as_of"`
	PrunedBefore time.Time  `json:"pruned_before,omitzero" doc:"If present, the page reaches beyond the replica's retention, and may lack transfers that ended before this time."`

	tips          index.Tips
	lacksVersion1 bool
	// encoded, if set, returns the JSON of the other fields.
	encoded func() []byte
}

// Event is one change, in the stream or in a webhook.
type Event struct {
	ID          string        `json:"id" doc:"The same on every replica and at every retry, and never that of an event on another branch. Use it to recognise repeats, but apply every event that has hashes."`
	Type        string        `json:"type" enum:"sent,filled,fill_final,delivered,forwarded,final,reorged,reorg,blocks" doc:"sent: in a block of its source. filled: a filler has paid its recipient. fill_final: that payment is deep enough to act on. delivered: consumed by its destination, or its debt settled, or paid back by the Forwarder. forwarded: an onward burn has gone on, and ends in the events of its second route. final: its end is deep enough to act on. reorged: a reorg replaced its block. The notice holds while no sent event of that transaction stands. reorg: the ledger's blocks from this one on were replaced. blocks: only in webhooks, the ledger's hashes at some heights."`
	Route       string        `json:"route" example:"cedar" doc:"An event's hashes concern only the events of its own route."`
	Ledger      string        `json:"ledger" enum:"ashgrove,brindle"`
	LedgerName  string        `json:"ledger_name" example:"cedar" doc:"That ledger's name in the network."`
	Block       uint64        `json:"block" doc:"The block in which it happened. For final, the block of the delivery or payment that became final. For reorg and blocks, the first that hashes covers."`
	BlockHash   common.Hash   `json:"block_hash,omitzero" doc:"That block's hash, unless the type is reorged, reorg or blocks."`
	Through     *uint64       `json:"through,omitempty" doc:"For reorg and blocks, the last block that hashes covers."`
	Hashes      []common.Hash `json:"hashes,omitzero" required:"false" nullable:"false" doc:"For reorg and blocks. Of this ledger's events in these blocks, those whose block_hash is listed stand, and the others are void."`
	FinalBlocks []uint64      `json:"final_blocks,omitzero" required:"false" nullable:"false" doc:"With hashes, each lane's newest final block. A final or fill_final event of a later block is not voided."`
	Transfer    *Transfer     `json:"transfer,omitempty" doc:"The transfer as it is now, which may be past this event, except that a final shows a debt as that block left it. Of a debt's finals, that of the latest block counts. Absent for reorg and blocks."`
}

// Quote gives the conditions that would apply to a transfer if it were sent now.
type Quote struct {
	Health                           // of the direction
	Lane             int             `json:"lane"`
	Confirmations    uint64          `json:"confirmations" doc:"Blocks to wait for on the source. With a finality_tag, this is how far the tag is behind now."`
	FinalityTag      string          `json:"finality_tag,omitempty" enum:"safe,finalized" doc:"The transfer waits until its block has this tag, and a deposit has two more hours before its deadline."`
	Signatures       uint64          `json:"signatures"`
	WaitSeconds      *float64        `json:"wait_s,omitempty" doc:"From sending to delivery. Absent if that cannot be foreseen, as when the direction is stalled."`
	Paused           bool            `json:"paused" doc:"One end or both are paused, or the Vault of the onward route is, and the clients refuse to send."`
	Room             protocol.Amount `json:"room" doc:"What the destination's caps would let this lane deliver now."`
	Ahead            protocol.Amount `json:"ahead" doc:"What the lane already carries."`
	Fits             bool            `json:"fits" doc:"The clients would send it, and the caps would not hold it back. It says nothing of the sender's balance."`
	CapWaitSeconds   int64           `json:"cap_wait_s" doc:"How long the caps would hold it back, behind the transfers that are in flight now."`
	WouldExpire      bool            `json:"would_expire" doc:"The deposit would be refunded and not minted, because the queue or late finality would outlast its lifetime."`
	Closed           bool            `json:"closed" doc:"The source takes no new transfers, because it is not open yet, or takes no deposits in a wind-down or on a retired route. With onward, that may be the other route."`
	Successor        common.Address  `json:"successor,omitzero" doc:"The contract that is to replace the source's end."`
	Ratio            *Ratio          `json:"ratio,omitempty" doc:"Once a loss is shared, a payout is sent at this ratio."`
	RecipientRefused *bool           `json:"recipient_refused,omitempty" doc:"If a recipient was given: getDeadEnds lists it, or a deposit to it would be refunded, or a payout owed."`
	Connected        *bool           `json:"connected,omitempty" doc:"If onward was given: the admin lets this route's burns go on to that ledger. Otherwise one is refused, or ends as dollars on the home ledger."`
	Minimum          protocol.Amount `json:"minimum"`
	Maximum          protocol.Amount `json:"maximum"`
	FeeWei           string          `json:"fee_wei" pattern:"^[0-9]+$" doc:"The lane's fee, to send along in the source's native token. Tokens cross one for one, unless there is a ratio."`
	AsOf             AsOf            `json:"as_of"`
}

// Health says whether transfers are moving.
type Health struct {
	Health               string  `json:"health" enum:"ok,degraded,stalled,paused" doc:"stalled: the blocks show that a final transfer has waited over 60 s, and no cap explains it. degraded: something else is wrong, which reason names."`
	Reason               string  `json:"reason,omitempty" enum:"pause,stale,closed,handover,repair,token,backing,quorum,delivery,finality,cap,signers" doc:"The most serious thing that is wrong. Absent if health is ok. stale: this replica is behind. closed: the source takes no new transfers. handover: version 1 has not handed the destination over yet. backing: the Escrow holds too little for the next payout. quorum: too few signers are keeping up. delivery: oldest_waiting_s is over 30, and no cap explains it. finality: the source's finality tag is over an hour behind. signers: there is none to spare."`
	Explanation          string  `json:"explanation" doc:"The reason, in words for a customer."`
	OldestWaitingSeconds float64 `json:"oldest_waiting_s" doc:"How long ago the oldest transfer became final that is undelivered as of the indexed blocks, or 0 if there is none."`
}

// Status summarises the state of the bridge and of this replica.
type Status struct {
	Route       string       `json:"route"`
	Health                   // of the direction that is worse off
	Deposits    Health       `json:"deposits"`
	Payouts     Health       `json:"payouts"`
	Paused      bool         `json:"paused" doc:"One end or both are paused."`
	WindingDown bool         `json:"winding_down" doc:"One end or both have begun a wind-down, which is for good."`
	Ratio       *Ratio       `json:"ratio,omitempty" doc:"Absent until a loss is shared."`
	Behind      bool         `json:"behind"`
	Ashgrove    LedgerStatus `json:"ashgrove"`
	Brindle     LedgerStatus `json:"brindle"`
	AsOf        *AsOf        `json:"as_of,omitempty" doc:"Absent while the replica is catching up."`
}

// LedgerStatus describes one ledger, and how far this replica has indexed it.
type LedgerStatus struct {
	Paused       bool           `json:"paused"`
	Phase        string         `json:"phase,omitempty" enum:"waiting,open" doc:"waiting: the bridge of version 1 has not handed over yet. Absent while the index is being built."`
	Successor    common.Address `json:"successor,omitzero" doc:"The contract that is to replace the end in service."`
	Cures        uint64         `json:"cures" doc:"The number of repairs, refills and other corrections so far."`
	Epoch        uint64         `json:"epoch" doc:"The number of repairs so far."`
	Head         uint64         `json:"head" doc:"The newest block that this replica has heard of."`
	Indexed      uint64         `json:"indexed" doc:"The newest block in its index."`
	IndexedTime  time.Time      `json:"indexed_time,omitzero" doc:"That block's timestamp."`
	AgeSeconds   float64        `json:"age_s" doc:"How old that block is by this replica's clock. A ledger that has stopped and nodes that lag look alike."`
	BlockSeconds float64        `json:"block_s" doc:"The recent mean gap between blocks."`
	Behind       string         `json:"behind,omitempty" doc:"Why this replica is behind on this ledger. Absent if it is not."`
}

// Ratio is the share of its face value at which the Escrow pays every claim in a wind-down: assets divided by claims.
type Ratio struct {
	Assets protocol.Amount `json:"assets"`
	Claims protocol.Amount `json:"claims"`
}

// Reserves compares the backing with what it must cover.
type Reserves struct {
	Now     Reserve   `json:"now"`
	History []Reserve `json:"history" nullable:"false" doc:"About the last hour, oldest first."`
	AsOf    AsOf      `json:"as_of"`
}

// Reserve holds the totals at one moment. Backing is at least supply plus in_flight, unless something is unmatched or lost.
type Reserve struct {
	Time         time.Time       `json:"time"`
	Backing      protocol.Amount `json:"backing" doc:"The Escrow's dollars, less what it would send for its debts."`
	Held         protocol.Amount `json:"held" doc:"The Escrow's dollars."`
	Booked       protocol.Amount `json:"booked" doc:"What the bridge's own transfers say that the Escrow holds. More in held is a gift, and less is a loss."`
	Supply       protocol.Amount `json:"supply" doc:"Backed tokens in circulation."`
	BookedSupply protocol.Amount `json:"booked_supply" doc:"What the bridge's own mints and burns say that the supply is."`
	InFlight     protocol.Amount `json:"in_flight" doc:"Sent, in either direction, and not yet delivered."`
	Owed         protocol.Amount `json:"owed" doc:"Payouts that the dollar refused, which the Escrow keeps."`
	Ratio        *Ratio          `json:"ratio,omitempty" doc:"Once a loss is shared, supply, in_flight and owed are paid at this ratio."`
	Unmatched    protocol.Amount `json:"unmatched" doc:"Delivered beyond what the sources show. Unless the replica is behind, that is a forgery or a too-deep reorg."`
}

// Latency is the time from finality to delivery.
type Latency struct {
	Deposits  []LatencyMinute  `json:"deposits" nullable:"false" doc:"The minutes of about the last hour that had deliveries, oldest first."`
	Payouts   []LatencyMinute  `json:"payouts" nullable:"false"`
	Unwatched UnwatchedMinutes `json:"unwatched" doc:"The minutes that may have had deliveries, and are left out above. The replica lacks the time of a block that began or ended a wait, or saw that block over 20 s after its timestamp. A ledger that catches up after a stall backdates its blocks."`
	AsOf      AsOf             `json:"as_of"`
}

// UnwatchedMinutes lists the minutes whose latencies a replica cannot tell.
type UnwatchedMinutes struct {
	Deposits []time.Time `json:"deposits" nullable:"false"`
	Payouts  []time.Time `json:"payouts" nullable:"false"`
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
	DailyCap      protocol.Amount `json:"daily_cap"`
	DailyLeft     protocol.Amount `json:"daily_left"`
	BurstCap      protocol.Amount `json:"burst_cap"`
	BurstLeft     protocol.Amount `json:"burst_left"`
	RefillSeconds float64         `json:"refill_s" doc:"How long the empty burst bucket takes to fill."`
	Lanes         []LaneUse       `json:"lanes" nullable:"false"`
}

// LaneUse is one lane of one direction.
type LaneUse struct {
	Room      protocol.Amount `json:"room" doc:"What it could deliver now, which is the lesser of daily_room and burst_room."`
	DailyRoom protocol.Amount `json:"daily_room"`
	BurstRoom protocol.Amount `json:"burst_room"`
	InFlight  protocol.Amount `json:"in_flight"`
	Waiting   uint64          `json:"waiting" doc:"Transfers sent and not yet delivered."`
}

// Signers reports the health of every signer.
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

// Governance lists who controls the bridge, and every change that is on its way.
type Governance struct {
	Ashgrove LedgerGovernance `json:"ashgrove"`
	Brindle  LedgerGovernance `json:"brindle"`
	AsOf     AsOf             `json:"as_of"`
}

// LedgerGovernance is the state of one ledger's Governance contract.
type LedgerGovernance struct {
	Block          uint64            `json:"block" doc:"The block at which it was read."`
	Contract       common.Address    `json:"contract"`
	Admin          common.Address    `json:"admin"`
	NominatedAdmin common.Address    `json:"nominated_admin,omitzero" doc:"An account that can make itself the admin at any moment."`
	Guardian       common.Address    `json:"guardian"`
	Monitors       []common.Address  `json:"monitors" nullable:"false"`
	Scheduled      []ScheduledChange `json:"scheduled" nullable:"false" doc:"All of them, soonest first."`
	Replacements   []Replacement     `json:"replacements" nullable:"false"`
}

// ScheduledChange is a privileged call that the admin has announced, and that the guardian can still cancel.
type ScheduledChange struct {
	ID        common.Hash    `json:"id"`
	Target    common.Address `json:"target"`
	Contract  string         `json:"contract,omitempty" enum:"bridge,governance,inbox,custodian,slot" doc:"What the target is. Absent if it is none of these."`
	Function  string         `json:"function" example:"setCaps" doc:"Its selector in hex, if the bridge has no such function."`
	Arguments *string        `json:"arguments,omitempty" example:"daily=2000000000 burst=5000000 refillSeconds=5" doc:"Amounts are in dollars. It is cut at 2,000 characters, and omits a repair's plan. Absent until the change's log has been read."`
	ReadyAt   time.Time      `json:"ready_at"`
	LapsesAt  time.Time      `json:"lapses_at"`
}

// Replacement is a proposal, endorsed by a quorum of signers, to give a role to another account.
type Replacement struct {
	Role     string         `json:"role" enum:"admin,guardian"`
	Account  common.Address `json:"account"`
	ReadyAt  time.Time      `json:"ready_at"`
	LapsesAt time.Time      `json:"lapses_at"`
}

// Deployment gives the contracts' addresses and parameters.
type Deployment struct {
	Route      string            `json:"route"`
	Ashgrove   End               `json:"ashgrove"`
	Brindle    End               `json:"brindle"`
	Decimals   int               `json:"decimals"`
	LaneLimits []protocol.Amount `json:"lane_limits" nullable:"false" doc:"The largest transfer of each lane."`
	AsOf       AsOf              `json:"as_of"`
}

// End describes the bridge's deployment on one ledger.
type End struct {
	Name           string           `json:"name" example:"Ethereum" doc:"The chain's name, for showing to people."`
	TokenSymbol    string           `json:"token_symbol,omitempty" example:"USDC"`
	Explorer       string           `json:"explorer,omitempty" example:"https://etherscan.io" doc:"A block explorer that serves /tx/HASH and /address/ADDRESS."`
	ChainID        uint64           `json:"chain_id"`
	Bridge         common.Address   `json:"bridge" doc:"The newest Vault or Minter, which may still wait for its handover."`
	Endpoint       common.Address   `json:"endpoint" doc:"The Vault or the Minter in service, to which transfers are sent."`
	Earlier        []common.Address `json:"earlier_bridges,omitempty" nullable:"false" doc:"The ends before bridge, oldest first."`
	EarlierHelpers []common.Address `json:"earlier_helpers,omitempty" nullable:"false" doc:"The readers and sponsors of those ends."`
	Inbox          common.Address   `json:"inbox"`
	Custodian      common.Address   `json:"custodian" doc:"The Escrow or the mint."`
	Reader         common.Address   `json:"reader,omitzero"`
	Sponsor        common.Address   `json:"sponsor,omitzero"`
	Slot           common.Address   `json:"slot,omitzero"`
	Modules        []common.Address `json:"modules,omitempty" nullable:"false" doc:"The contracts to which bridge passes some of its calls."`
	Rows           common.Address   `json:"rows,omitzero"`
	Fills          common.Address   `json:"fills,omitzero"`
	Forwarder      common.Address   `json:"forwarder,omitzero"`
	Version1       common.Address   `json:"version1_bridge,omitzero" doc:"The end of version 1 that this bridge took over."`
	Version1At     uint64           `json:"version1_deployed_at,omitempty"`
	Token          common.Address   `json:"token"`
	DeployedAt     uint64           `json:"deployed_at"`
	Confirmations  []uint64         `json:"confirmations" nullable:"false" doc:"What each lane requires of a new transfer on this ledger. The timelock can change it."`
	FeesWei        []string         `json:"fees_wei" nullable:"false" doc:"The fee for one transfer in each lane."`
	Governance     common.Address   `json:"governance"`
	References     common.Address   `json:"references"`
	RPC            []string         `json:"rpc" nullable:"false" doc:"Public nodes that a wallet may use."`
}

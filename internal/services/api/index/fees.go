package index

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"math/big"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// No event has a transfer's fee, but the outbox takes exactly its lane's. So the index keeps each change of the fees.

var (
	termsSetTopic   = bridge.Endpoint.GetABI().Events["TermsSet"].ID
	feesMarkedTopic = bridge.Endpoint.GetABI().Events["FeesMarked"].ID
	handedOverTopic = bridge.Endpoint.GetABI().Events["HandedOver"].ID
)

// tariff is what the entries after a key paid.
type tariff struct {
	After Pos
	Time  uint64
	End   common.Address          // in service; zero for the bridge's first
	Gwei  *[protocol.Lanes]uint64 // nil if the fees are not known
	Mark  uint64                  `json:",omitempty"` // the wei on top of each
}

// feeChange is an end's TermsSet, FeesMarked or HandedOver. A successor takes over the fees, whatever it had before.
type feeChange struct {
	tariff
	by      common.Address
	isFirst bool // The end is the bridge's first.
}

// addFeeChange takes no key of its own, so entries have the same keys in an index that was migrated.
func (c *collector) addFeeChange(log *types.Log) error {
	if !hasTopic(*log, termsSetTopic, feesMarkedTopic, handedOverTopic) {
		return nil
	}
	change := feeChange{tariff{max(c.at.Pos, PosOf(c.side, log.BlockNumber)), log.BlockTimestamp, log.Address, nil, 0}, log.Address, log.Address == c.bridge.Ends()[0]}
	if event, err := bridge.Endpoint.UnpackTermsSetEvent(log); err == nil {
		change.Gwei = &event.Terms.FeesGwei
	} else if event, err := bridge.Endpoint.UnpackFeesMarkedEvent(log); err == nil {
		change.Mark = event.Mark.Uint64()
	} else if event, err := bridge.Endpoint.UnpackHandedOverEvent(log); err == nil {
		change.End = event.Successor
	} else {
		return fmt.Errorf("%w: block %d has a change of fees that cannot be read", ErrBadLogs, log.BlockNumber)
	}
	c.facts.feeChanges = append(c.facts.feeChanges, change)
	return nil
}

var (
	upsertTariff  = prepare("INSERT INTO @tariffs VALUES ($1, $2) ON CONFLICT (pos) DO UPDATE SET body = excluded.body")
	selectTariffs = prepare("SELECT body FROM @tariffs WHERE pos >= $1 AND pos < $2 ORDER BY pos")
)

// tariffs are all of one side's, in order. They are few, since each took the timelock.
type tariffs []tariff

func (t *session) tariffs(side protocol.Side) (tariffs, error) {
	return selectAll(t, selectTariffs, func(rows *sql.Rows) (one tariff, err error) {
		var body []byte
		if err = rows.Scan(&body); err == nil {
			err = json.Unmarshal(body, &one)
		}
		return one, err
	}, PosOf(side, 0), endOf(side))
}

// last returns the last tariff that has begun, or one whose fees are not known.
func (all tariffs) last(hasBegun func(tariff) bool) tariff {
	if count := sort.Search(len(all), func(i int) bool { return !hasBegun(all[i]) }); count > 0 {
		return all[count-1]
	}
	return tariff{}
}

func (all tariffs) at(pos Pos) tariff { return all.last(func(t tariff) bool { return t.After < pos }) }

func (t *session) saveTariff(one tariff) error {
	body, _ := json.Marshal(one) // This type always encodes.
	return t.exec(upsertTariff, one.After, body)
}

func (t *session) changeFees(change feeChange) error {
	all, err := t.tariffs(change.After.Side())
	now := all.at(change.After + 1)
	if isInService := now.End == change.by || (now.End == common.Address{} && change.isFirst); err != nil || !isInService {
		return err
	}
	change.Gwei, change.Mark = cmp.Or(change.Gwei, now.Gwei), cmp.Or(change.Mark, now.Mark)
	return t.saveTariff(change.tariff)
}

func (s *State) chargesAs(other *State) bool {
	return s.Contracts.Endpoint == other.Contracts.Endpoint && s.Terms.FeesGwei == other.Terms.FeesGwei && s.FeeMark == other.FeeMark
}

// checkFees compares the logged fees with a block's state. If none are known, it takes the state's: contracts that a ledger's
// genesis made have logged nothing.
func (t *session) checkFees(side protocol.Side, block *Summary) error {
	all, err := t.tariffs(side)
	logged, stated := all.at(endOf(side)), tariff{After: PosOf(side, 0), End: block.State.Contracts.Endpoint, Gwei: &block.State.Terms.FeesGwei, Mark: block.State.FeeMark}
	switch {
	case err != nil:
		return err
	case logged.Gwei == nil && len(all) > 0:
		stated.After, stated.Time = PosOf(side, block.Number+1)-1, block.Time
		fallthrough
	case logged.Gwei == nil:
		return t.saveTariff(stated)
	case *logged.Gwei != *stated.Gwei || logged.Mark != stated.Mark || logged.End != stated.End:
		return fmt.Errorf("%w: a change of fees is missing, at block %d", ErrBadLogs, block.Number)
	}
	return nil
}

func (s *Snapshot) tariffsOf(side protocol.Side) (tariffs, error) {
	known := &s.fits.tariffs[side]
	if known.Load() == nil {
		all, err := s.tariffs(side)
		if err != nil {
			return nil, err
		}
		known.Store(&all)
	}
	return *known.Load(), nil
}

// feeOf returns what an entry paid, in wei, or nil if it is a refund or that is not known.
func (s *Snapshot) feeOf(sent *Sent) (*big.Int, error) {
	if s.isVersion1 || sent.Kind == protocol.Refund {
		return nil, nil
	}
	all, err := s.tariffsOf(sent.Pos.Side())
	if paid := all.at(sent.Pos); paid.Gwei != nil {
		return bridge.FeeInWei(paid.Gwei[sent.Lane], paid.Mark), nil
	}
	return nil, err
}

package protocol

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
)

// IsVersion1 reports whether the file is that of a bridge of version 1, which can only be taken over.
func (d Deployment) IsVersion1() bool {
	return d.Ashgrove.Inbox == common.Address{} && d.Brindle.Inbox == common.Address{}
}

// TakenOver returns the bridge of version 1 that this one took over, if any.
func (d Deployment) TakenOver() (old Deployment, found bool) {
	before := func(e End) End {
		return End{ChainID: e.ChainID, Bridge: e.Version1, Token: e.Token, DeployedAt: e.Version1At, MakesEmptyBlocks: e.MakesEmptyBlocks, Labels: e.Labels}
	}
	return Deployment{before(d.Ashgrove), before(d.Brindle)}, d.Ashgrove.Version1 != common.Address{}
}

// ErrVersion1 is what Validate says of a whole deployment file of version 1. The commands of a takeover accept that.
var ErrVersion1 = errors.New("it describes a bridge of version 1, which this program can take over but not use: see docs/runbooks/takeover.md")

package protocol

// A signer signs a deposit only once Brindle's own time has nearly reached the Ashgrove block that makes the deposit final. A
// sequencer's catch-up then cannot backdate an honest mint, so a monitor can take a mint in an older block for proof of theft.
const (
	// MaxLead is by how many seconds that block may be ahead of Brindle's next one.
	MaxLead = 9
	// MaxPace is the most seconds that are allowed for that next block, and for each that is not final yet.
	MaxPace = 12
)

// LeadApplies reports whether signers wait for Brindle at that height, given its end and its rule. They cannot wait for its
// tag, or for a ledger that may make no empty blocks, which has one confirmation in every lane. A change to that counts once it is final.
func LeadApplies(end End, brindle Confirmations, height uint64) bool {
	return brindle.Tag == NoTag &&
		(end.MakesEmptyBlocks || brindle.Current[Lanes-1] > 1 || brindle.FinalAt(Lanes-1, brindle.ChangedAt) > height)
}

// Unsettled returns how many of a ledger's newest blocks a reorg may replace.
func (c Confirmations) Unsettled() uint64 { return max(c.Current[0], c.Previous[0], 1) - 1 }

// SignableUntil returns the latest timestamp that such an Ashgrove block may have. It goes by the timestamp of a Brindle block
// that no reorg will replace, and by the seconds since its parent, because a monitor can read only those later.
func (c Confirmations) SignableUntil(settled, gap uint64) uint64 {
	return settled + (c.Unsettled()+1)*min(gap, MaxPace) + MaxLead
}

package tariff

// Unless a comment says otherwise, each figure is the most that its part takes. The tests of internal/engine/sending hold them to the bytecode.

// Spare is added to an estimate, for storage that was warm or set then, and is not when the call runs.
var Spare = Work{60_000, 60_000, 1}

// Byte is a byte of a call's data, unless the Floor is higher.
var Byte = Work{16, 16, 0}

// These are the parts of a sender's own batch.
var (
	// Batch is all that does not depend on its payments, with lanes that have never been used.
	Batch = Work{200_000, 300_000, 8}
	// UsualBatch is about what that takes on a bridge that is in use.
	UsualBatch = Work{150_000, 220_000, 0}

	Payment = Work{1_500, 2_200, 0}
	// Text is a reference that is a text, after a takeover, when version 1 is asked about it too.
	Text       = Work{28_500, 19_000, 1}
	RunOfTexts = Work{13_600, 24_000, 0}
	// Row is what a payroll's row takes besides its text.
	Row = Work{24_500, 15_000, 1}
	Lot = Work{15_000, 15_000, 0}
	// Instant is a payment of an issuer's token, to an account that holds none.
	Instant = Work{45_000, 45_000, 1}
	// RunOfNumbers is for up to 128 consecutive numbers in one lane. Most of it is spent only if higher numbers get there first.
	RunOfNumbers = Work{65_000, 55_000, 2}
	// Group is another group of numbers in a series that nothing else uses, and Skip what it takes besides if it leaves some out.
	Group, Skip = Work{17_000, 27_000, 0}, Work{23_000, 13_000, 1}
)

// These are the parts of a call that carries other people's signed orders.
var (
	// Order is the limit that each order gets, unless it is a compact burn. It has no Slots, because a call with a limit cannot count on
	// state gas that an earlier order may have used up. So it covers eight: the token's nonce, a reference, three balances and a new lane.
	Order = Work{400_000, 400_000 + 8*SlotGas, 0}
	// RoomyOrder takes its place in the SDK, whose senders are more often wallets that check a passkey's signature.
	RoomyOrder = Order.Plus(Work{200_000, 200_000, 0})
	// AroundOrder is what the call spends on each besides.
	AroundOrder = Work{70_000, 85_000, 0}
	// AroundBurns is all of a call of compact burns but its orders, with three lanes that have never been used.
	AroundBurns = Work{500_000, 500_000 + 8*SlotGas, 0}
	// SignedBurn is a compact burn, and BurnFee its fee. A mint that is not its own token calls the token for each.
	SignedBurn, BurnFee         = Work{20_000, 28_000, 0}, Work{20_000, 20_000, 0}
	IssuersBurn, IssuersBurnFee = Work{120_000, 110_000, 1}, Work{60_000, 80_000, 0}
)

// These are about what the cheapest payments take in full batches. A gateway shares a ledger's blocks by them.
var (
	UsualPayment, UsualInstant          = Work{1_200, 1_700, 0}, Work{8_000, 15_000, 0}
	UsualSignedDeposit, UsualSignedBurn = Work{55_000, 85_000, 1}, Work{13_000, 21_000, 0}
)

// Pause is enough for a pause under any rules.
const Pause = 500_000

// ClearSchedule is a call that cancels a full schedule of the admin's changes.
var ClearSchedule = Work{3_000_000, 6_000_000, 0}

// These are about what a fill takes, for returning holders of the bridge's own token.
var FillCall, FillLot, FillPayment = Work{45_000, 47_000, 0}, Work{29_000, 19_000, 1}, Work{9_000, 16_000, 0}

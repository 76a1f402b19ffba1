package protocol

// Side is one of the two ledgers. It indexes arrays of two.
type Side int

// Dollars are locked on Ashgrove, and backed tokens are minted on Brindle.
const (
	Ashgrove Side = iota
	Brindle
)

// Sides lists both.
var Sides = [2]Side{Ashgrove, Brindle}

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

// Outbound is the direction whose transfers start on this side.
func (s Side) Outbound() Direction { return Directions[s] }

// Inbound is the direction whose transfers end on this side.
func (s Side) Inbound() Direction { return s.Other().Outbound() }

// String returns the name that configuration files, URLs and metrics use.
func (s Side) String() string { return [...]string{"ashgrove", "brindle"}[s] }

// Title returns the name as it is written in a sentence for operators. Customers read Deployment.Name.
func (s Side) Title() string { return [...]string{"Ashgrove", "Brindle"}[s] }

// Contract names the bridge's contract on this side.
func (s Side) Contract() string { return [...]string{"Vault", "Minter"}[s] }

package scenario

import (
	"crypto/ecdsa"
	"encoding/binary"
	"runtime"
	"strconv"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/protocol"
)

// User is a user's index. Its key depends on nothing else, so every scenario
// shares one population, and anyone can work out the keys.
type User uint32

// Key derives the user's private key.
func (u User) Key() *ecdsa.PrivateKey {
	secret := crypto.Keccak256(binary.BigEndian.AppendUint32([]byte("trestle-lab user "), uint32(u)))
	return crypto.ToECDSAUnsafe(secret) // a hash is out of the curve's range once in 2^127
}

// Address derives the user's address, which is the same on both ledgers.
func (u User) Address() common.Address { return crypto.PubkeyToAddress(u.Key().PublicKey) }

// IdleHolder holds the scenario's idle supply on Brindle. Nobody has its key.
var IdleHolder = keylessAddress("idle holder", 0)

// Flooder is the contract that sends, and receives, every transfer of a flood. It has this address on both ledgers.
var Flooder = keylessAddress("flooder", 0)

// refusedCount is how many recipients each ledger refuses to credit.
const refusedCount = 16

// Refused lists the addresses that a ledger will not credit: the dollar token's
// blocklist on Ashgrove, the refused recipients on Brindle. No user is among them.
func Refused(c protocol.Side) []common.Address {
	addresses := make([]common.Address, refusedCount)
	for i := range addresses {
		addresses[i] = keylessAddress("refused on "+c.String(), i)
	}
	return addresses
}

// newcomer is the recipient of the nth deposit, if that is to go to someone who has never held the token.
func newcomer(n int) common.Address { return keylessAddress("newcomer "+strconv.Itoa(n), 0) }

func keylessAddress(purpose string, n int) common.Address {
	return common.BytesToAddress(crypto.Keccak256([]byte("trestle-lab "+purpose), []byte{byte(n)}))
}

// addressesOf derives addresses on every core, since each costs a curve multiplication.
func addressesOf(users []User) []common.Address {
	addresses := make([]common.Address, len(users))
	workers := runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < len(users); i += workers {
				addresses[i] = users[i].Address()
			}
		})
	}
	wg.Wait()
	return addresses
}

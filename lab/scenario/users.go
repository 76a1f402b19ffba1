package scenario

import (
	"crypto/ecdsa"
	"math/big"
	"strconv"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/protocol"
)

// User is a user's index. Its key depends on nothing else, so every scenario
// shares one population, and anyone can work out the keys.
type User uint32

var firstSecret = crypto.Keccak256Hash([]byte("trestle-lab user")).Big()

func (u User) secret() *big.Int { return new(big.Int).Add(firstSecret, big.NewInt(int64(u))) }

// Key derives the user's private key.
func (u User) Key() *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(common.BigToHash(u.secret()).Bytes())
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

// addressesOf derives the addresses of users in ascending order. Keys are consecutive, so a public key is that of its
// run's first user plus a small multiple of the generator. That addition takes a hundredth of the time of a multiplication.
func addressesOf(users []User) []common.Address {
	const run = 1 << 10
	generator, _ := secp256k1.Generators()
	multiples := make([]secp256k1.G1Jac, run)
	for i := 1; i < run; i++ {
		multiples[i].Set(&multiples[i-1]).AddAssign(&generator)
	}
	points := make([]secp256k1.G1Jac, len(users))
	var first secp256k1.G1Jac
	for i, user := range users {
		if i == 0 || user/run != users[i-1]/run {
			first.ScalarMultiplication(&generator, (user / run * run).secret())
		}
		points[i].Set(&first).AddAssign(&multiples[user%run])
	}
	addresses := make([]common.Address, len(users))
	for i, point := range secp256k1.BatchJacobianToAffineG1(points) {
		key := point.RawBytes()
		addresses[i] = common.BytesToAddress(crypto.Keccak256(key[:]))
	}
	return addresses
}
